package io.epochlog.kafka.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.Topic;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;

/** Broker 1 leads partitions 0 and 1, follows partition 2, and loses only its link to the controller. */
class DeposedBrokerTest {
    private final TestCluster cluster = new TestCluster();
    private final Topic topic = cluster.createTopic("events", 3);
    private final TestClient client = cluster.connectClient(1);

    @Test
    void closesConnectionsInsteadOfNamingItselfAsLeader() {
        deposeLeaderships(2);
        assertThat(client.closed).isTrue();
    }

    @Test
    void refusesFirstProduceOfKafkaJsWithReset() {
        deposeLeaderships(2);
        TestClient producer = cluster.connectClient(1);

        producer.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(0, 1, 10)), 7);

        assertThat(producer.awaitResponse()).isFalse();
        assertThat(producer.resetOnClose).isTrue();
    }

    @Test
    void keepsServingWhileItLeadsAnyPartition() {
        deposeLeaderships(1);
        assertThat(client.closed).isFalse();
        assertThat(client.produceBatch(topic, 1, Requests.createBatch(0, 1, 10)).errorCode())
                .isZero();
    }

    /** The client ID of an operator request has a version suffix. */
    @Test
    void answersOnlyTheOperatorWhileNoLeadershipIsConfirmed() {
        cluster.getBroker(1).channel().disconnect();
        cluster.simulation.getNode(3).pause();
        cluster.simulation.runForMs(2_300);
        OperatorRequest request = new OperatorRequest.DescribeReplicas(List.of());
        TestClient operator = cluster.connectClient(1);
        TestClient other = cluster.connectClient(1);

        operator.sendFrame(OperatorProtocol.encodeRequest(request, OperatorProtocol.CLIENT_ID, 1));
        other.sendFrame(OperatorProtocol.encodeRequest(request, OperatorProtocol.CLIENT_ID + "ent", 1));
        cluster.simulation.runForMs(10);

        assertThat(OperatorProtocol.decodeResponse(operator.receiveFrame(), 1))
                .isEqualTo(new OperatorResponse.Replicas(List.of()));
        assertThat(operator.closed).isFalse();
        assertThat(other.closed).isTrue();
    }

    private void deposeLeaderships(int partitionCount) {
        cluster.moveLeader(topic, 2, 2);
        client.callApi(Requests.createMetadata("events"), MetadataResponseData.class);
        cluster.getBroker(1).channel().disconnect();
        for (int index = 0; index < partitionCount; index++) {
            cluster.moveLeader(topic, index, 3);
        }
        cluster.simulation.runForMs(2_500);
    }
}
