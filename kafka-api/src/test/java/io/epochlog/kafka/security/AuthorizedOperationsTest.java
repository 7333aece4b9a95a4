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
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class AuthorizedOperationsTest {
    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS.withSecurity(
            new SecuritySettings(true, List.of(), Set.of("User:CN=admin"), Map.of())));

    @Test
    void statesTopicOperationsOfEachClientOnlyOnRequest() {
        cluster.createTopic("events", 1);
        allowOperation(ResourceType.TOPIC, "events", AclOperation.READ);

        assertThat(decodeBits(fetchTopicBits("CN=admin", true))).hasSize(8);
        assertThat(decodeBits(fetchTopicBits("CN=billing", true)))
                .containsOnly(AclOperation.READ, AclOperation.DESCRIBE);
        assertThat(fetchTopicBits("CN=billing", false)).isEqualTo(Integer.MIN_VALUE);
    }

    @Test
    void statesClusterOperations() {
        allowOperation(ResourceType.CLUSTER, Permissions.CLUSTER_NAME, AclOperation.ALTER);
        var response = connectClient("CN=billing")
                .callApi(
                        new DescribeClusterRequestData().setIncludeClusterAuthorizedOperations(true),
                        DescribeClusterResponseData.class);

        assertThat(decodeBits(response.clusterAuthorizedOperations()))
                .containsOnly(AclOperation.ALTER, AclOperation.DESCRIBE);
    }

    @Test
    void statesGroupOperations() {
        allowOperation(ResourceType.GROUP, "billing", AclOperation.DESCRIBE);
        TestClient client = connectClient("CN=billing");
        client.sendRequest(
                new DescribeGroupsRequestData().setGroups(List.of("billing")).setIncludeAuthorizedOperations(true));
        cluster.simulation.runForMs(10);
        var response = new DescribeGroupsResponseData()
                .setGroups(List.of(new DescribeGroupsResponseData.DescribedGroup().setGroupId("billing")));
        cluster.getBroker(1)
                .runtime()
                .loop()
                .execute(() -> cluster.groupCallbacks.getLast().accept(response));

        assertThat(decodeBits(client.receiveResponse(DescribeGroupsResponseData.class)
                        .groups()
                        .getFirst()
                        .authorizedOperations()))
                .containsOnly(AclOperation.DESCRIBE);
    }

    private void allowOperation(ResourceType type, String name, AclOperation operation) {
        cluster.controller.commitRecords(List.of(new MetadataRecord.PutAcl(
                new Acl("User:CN=billing", "*", type.code(), name, false, operation.code(), true))));
        cluster.simulation.runForMs(10);
    }

    private int fetchTopicBits(String subject, boolean requested) {
        return connectClient(subject)
                .callApi(
                        Requests.createMetadata("events").setIncludeTopicAuthorizedOperations(requested),
                        MetadataResponseData.class)
                .topics()
                .find("events")
                .topicAuthorizedOperations();
    }

    private TestClient connectClient(String subject) {
        TestClient client = cluster.connectClient(1);
        client.certificateSubject = subject;
        return client;
    }

    private static List<AclOperation> decodeBits(int bits) {
        return Utils.from32BitField(bits).stream().map(AclOperation::fromCode).toList();
    }
}
