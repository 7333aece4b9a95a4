package io.epochlog.kafka.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.security.Acl;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** Denied requests whose empty or null list has a meaning of its own. */
class DenialResponseTest {
    private final TestCluster cluster = new TestCluster(
            KafkaApiSettings.DEFAULTS.withSecurity(new SecuritySettings(true, List.of(), Set.of(), Map.of())));
    private final TestClient alice = cluster.connectClient(1);

    DenialResponseTest() {
        alice.certificateSubject = "CN=alice";
    }

    @Test
    void metadataVersionZeroForDeniedTopicsListsNoOthers() {
        cluster.controller.commitRecords(List.of(new MetadataRecord.PutAcl(new Acl(
                "User:CN=alice",
                Acl.WILDCARD,
                ResourceType.TOPIC.code(),
                "events",
                false,
                AclOperation.DESCRIBE.code(),
                true))));
        cluster.createTopic("events", 1);
        alice.sendRequest(Requests.createMetadata("hidden"), 0);

        assertThat(alice.receiveResponse(MetadataResponseData.class).topics())
                .extracting(MetadataResponseTopic::name)
                .containsExactly("hidden");
    }

    @Test
    void deniesDescriptionOfAllUsers() {
        assertThat(alice.callApi(
                                new DescribeUserScramCredentialsRequestData().setUsers(null),
                                DescribeUserScramCredentialsResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.CLUSTER_AUTHORIZATION_FAILED.code());
    }
}
