package io.epochlog.kafka.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.SampleRequests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.security.Acl;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An open bug: {@code transaction list} and {@code transaction abort} send DescribeProducers, which needs Read on every topic. */
class OpenPermissionsTest {
    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS.withSecurity(
            new SecuritySettings(true, List.of(), Set.of("User:CN=admin"), Map.of())));
    private final Topic topic = cluster.createTopic("events", 1);

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void operatorDescribesProducersWithoutReadPermission() {
        allowOperation(ResourceType.CLUSTER, Resource.CLUSTER_NAME, AclOperation.ALTER);
        allowOperation(ResourceType.TOPIC, topic.name(), AclOperation.DESCRIBE);
        TestClient client = cluster.connectClient(1);
        client.certificateSubject = "CN=operator";

        DescribeProducersResponseData response = client.callApi(
                SampleRequests.createRequest(ApiKeys.DESCRIBE_PRODUCERS, (short) 0, topic),
                DescribeProducersResponseData.class);

        assertThat(Errors.forCode(
                        response.topics().getFirst().partitions().getFirst().errorCode()))
                .isEqualTo(Errors.NONE);
    }

    private void allowOperation(ResourceType type, String name, AclOperation operation) {
        cluster.controller.commitRecords(List.of(new MetadataRecord.PutAcl(
                new Acl("User:CN=operator", Acl.WILDCARD, type.code(), name, false, operation.code(), true))));
        cluster.simulation.runForMs(10);
    }
}
