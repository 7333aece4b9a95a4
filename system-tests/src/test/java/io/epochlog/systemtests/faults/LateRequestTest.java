package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import io.epochlog.wire.BlockingConnection;
import io.epochlog.wire.EncodedRequest;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Requests that TCP retransmits after an outage, when their clients have long reported a timeout. */
@Tag("long")
class LateRequestTest {
    private static final String TOPIC = "events";
    private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
    private static final String GROUP_ID = "billing";
    private static final int RECORD_COUNT = 2_000;
    private static final int RECEIVE_BUFFER_BYTES = 4096;

    /** Half the lowest default of the supported clients. */
    private static final int REQUEST_TIMEOUT_SECONDS = 15;

    @Order(1)
    @RegisterExtension
    final NamespaceNetwork network = new NamespaceNetwork(
            ClusterSpec.DEFAULTS.withControllerCount(1).withSettings(Map.of("client.transfer.timeout.ms", "600000")));

    /** The paused consumer must outlast the connection expiry. The transfer timeout would limit the test's duration. */
    @Order(2)
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(network.createSpec());

    /** All cases share one outage, because it takes half a minute. */
    @Test
    void outageDiscardsTimedOutRequestsAndKeepsConnectionOfPausedConsumer() throws Exception {
        StockClients clients = fixture.getClients();
        Node broker = createTopicAndGroup();
        Path script = Path.of(Objects.requireNonNull(getClass().getResource("librdkafka_late_deletions.py"))
                .toURI());
        Socket lateSocket = new Socket();
        Socket pausedSocket = new Socket();
        pausedSocket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
        try (TestProcess librdkafka = new TestProcess(
                                ExternalPrograms.requirePython(),
                                script.toString(),
                                fixture.getBootstrapServers(),
                                TOPIC,
                                GROUP_ID,
                                Integer.toString(REQUEST_TIMEOUT_SECONDS))
                        .pipeInput()
                        .start();
                BlockingConnection lateClient = connectSocket(lateSocket, broker);
                BlockingConnection pausedConsumer = connectSocket(pausedSocket, broker)) {
            writeRequest(pausedConsumer, createFetch(0), 12);
            librdkafka.waitForOutput("connected");

            network.dropConnectionsAtRequests(ApiKeys.DELETE_RECORDS, ApiKeys.DELETE_GROUPS);
            // The Fetch response stays unacknowledged, which suppresses keepalive probes.
            writeRequest(lateClient, createFetch(RECORD_COUNT), 12);
            network.dropConnection(lateSocket.getLocalPort());
            writeRequest(lateClient, createRetentionChange("3600000"), 0);
            writeLine(librdkafka);
            clients.produceRecords(TOPIC, 10);
            librdkafka.waitForOutput("failed");
            assertThat(librdkafka.readOutput()).contains("failed _TIMED_OUT _TIMED_OUT");

            clients.produceRecords(TOPIC, 10);
            commitOffset(2);
            try (BlockingConnection newClient = connectSocket(new Socket(), broker)) {
                writeRequest(newClient, createRetentionChange("-1"), 0);
                newClient.readFrame();
            }
            network.restoreLinks();
            writeLine(librdkafka);
            librdkafka.waitForExit().assertSuccess();

            SoftAssertions assertions = new SoftAssertions();
            assertions
                    .assertThatThrownBy(() -> {
                        lateClient.readFrame();
                        lateClient.readFrame();
                    })
                    .isInstanceOfAny(EOFException.class, SocketException.class);
            assertions
                    .assertThat(clients.readTopic(TOPIC).size())
                    .as("record count")
                    .isEqualTo(RECORD_COUNT + 20);
            assertions.assertThat(clients.fetchCommittedOffsets(GROUP_ID)).isEqualTo(Map.of(PARTITION, 2L));
            assertions.assertThat(fetchRetentionMs()).as("retention.ms").isEqualTo("-1");
            assertions.assertAll();
            assertThat(pausedConsumer.readFrame().remaining()).isGreaterThan(4 * RECEIVE_BUFFER_BYTES);
            writeRequest(pausedConsumer, createFetch(RECORD_COUNT), 12);
            assertThat(pausedConsumer.isClosedByBroker()).isFalse();
        }
    }

    /** Returns the leader. */
    private Node createTopicAndGroup() throws Exception {
        fixture.getClients().createTopic(TOPIC, 1);
        fixture.getClients().produceRecords(TOPIC, RECORD_COUNT);
        commitOffset(1);
        try (Admin admin = fixture.getClients().createAdmin()) {
            return admin.describeTopics(List.of(TOPIC))
                    .allTopicNames()
                    .get()
                    .get(TOPIC)
                    .partitions()
                    .getFirst()
                    .leader();
        }
    }

    private void commitOffset(long offset) throws Exception {
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.alterConsumerGroupOffsets(GROUP_ID, Map.of(PARTITION, new OffsetAndMetadata(offset)))
                    .all()
                    .get();
        }
    }

    private String fetchRetentionMs() throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
        try (Admin admin = fixture.getClients().createAdmin()) {
            return admin.describeConfigs(List.of(resource))
                    .all()
                    .get()
                    .get(resource)
                    .get("retention.ms")
                    .value();
        }
    }

    private static BlockingConnection connectSocket(Socket socket, Node broker) throws IOException {
        return new BlockingConnection(socket, broker.host(), broker.port(), "billing", StockClients.TIMEOUT);
    }

    private static void writeRequest(BlockingConnection connection, ApiMessage request, int version)
            throws IOException {
        connection.writeFrame(
                EncodedRequest.encodeRequest(request, version, "billing", 0).payload());
    }

    private static void writeLine(TestProcess process) throws IOException {
        process.getProcess().getOutputStream().write('\n');
        process.getProcess().getOutputStream().flush();
    }

    private static ApiMessage createFetch(long offset) {
        return new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(10_000)
                .setTopics(List.of(new FetchRequestData.FetchTopic()
                        .setTopic(TOPIC)
                        .setPartitions(List.of(new FetchRequestData.FetchPartition()
                                .setFetchOffset(offset)
                                .setPartitionMaxBytes(1 << 20)))));
    }

    private static ApiMessage createRetentionChange(String retentionMs) {
        var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(TOPIC);
        resource.configs()
                .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                        .setName("retention.ms")
                        .setValue(retentionMs));
        var request = new IncrementalAlterConfigsRequestData();
        request.resources().add(resource);
        return request;
    }
}
