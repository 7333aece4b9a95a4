package io.epochlog.systemtests.faults;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.metadata.PartitionId;
import io.epochlog.systemtests.fixture.WireClient;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/**
 * Reads one broker's replica of a partition over an open connection. Unlike {@code partition describe}, it
 * takes under a millisecond and never waits for another broker. Confined to the test's thread.
 */
public final class ReplicaProbe implements AutoCloseable {
    private final WireClient client;
    private final PartitionId partitionId;

    ReplicaProbe(NodeSpec broker, String topic) throws IOException {
        this(broker, topic, 0);
    }

    public ReplicaProbe(NodeSpec broker, String topic, int partitionIndex) throws IOException {
        client = new WireClient(broker.host(), Objects.requireNonNull(broker.kafkaPort()));
        var response = (OperatorResponse.TopicState) client.callOperator(new OperatorRequest.DescribeTopic(topic));
        partitionId = new PartitionId(response.topic().id(), partitionIndex);
    }

    public ReplicaState fetchState() {
        var response = (OperatorResponse.Replicas)
                client.callOperator(new OperatorRequest.DescribeReplicas(List.of(partitionId)));
        return response.replicas().getFirst();
    }

    @Override
    public void close() throws IOException {
        client.close();
    }
}
