package io.epochlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestCluster;
import io.epochlog.metadata.SecurityImage;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.security.Acl;
import io.epochlog.metadata.security.ScramVerifier;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Users and ACLs in the metadata log. */
class SecurityOperationsTest {
    private final TestCluster cluster = new TestCluster(3);

    @Test
    void keepsUsersAndAclsAcrossFailoverAndInSnapshots() {
        ScramVerifier verifier = new ScramVerifier(4096, "salt", "stored", "server");
        cluster.sendRequest(new ControllerRequest.AlterUser("alice", Map.of("A", verifier, "B", verifier), List.of()));
        cluster.sendRequest(new ControllerRequest.AlterUser("alice", Map.of("C", verifier), List.of("A")));
        cluster.sendRequest(new ControllerRequest.AlterAcls(createAcls(0, 3), true));
        cluster.sendRequest(new ControllerRequest.AlterAcls(createAcls(2, 5), false));
        cluster.failOverController();
        cluster.startBrokers(4);

        SecurityImage image = cluster.getBroker(4).client.getImage().getSecurity();
        assertThat(image.getVerifiers("alice")).isEqualTo(Map.of("B", verifier, "C", verifier));
        assertThat(image.streamAcls()).containsExactlyElementsOf(createAcls(0, 2));
        assertThat(verifier.toString()).doesNotContain("stored", "server");
    }

    @Test
    void refusesRequestThatExceedsAclLimitAsWhole() {
        assertThat(cluster.getError(
                        new ControllerRequest.AlterAcls(createAcls(0, SecurityOperations.MAX_ACL_COUNT + 1), true)))
                .isEqualTo(ControllerError.INVALID_REQUEST);
        assertThat(cluster.getImage().getSecurity().getAclCount()).isZero();
    }

    private static List<Acl> createAcls(int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex)
                .mapToObj(index -> new Acl("User:alice", "*", 2, "topic-" + index, false, 3, true))
                .toList();
    }
}
