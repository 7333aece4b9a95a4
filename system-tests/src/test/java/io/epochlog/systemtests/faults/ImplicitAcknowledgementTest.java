package io.epochlog.systemtests.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeOverrides;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** librdkafka takes the success of a batch as the acknowledgement of earlier ones that await their retry. */
@Tag("long")
class ImplicitAcknowledgementTest {
    private static final int LEADER_ID = 0;
    private static final String TOPIC = "events";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void storedBatchIsAcknowledgedWithoutAnOffset() throws Exception {
        assertResults(false, List.of("0", "1"), List.of("acknowledged a 0 -1", "acknowledged b 0 1"));
    }

    @Test
    void successorOfRefusedBatchIsRefusedToo() throws Exception {
        assertResults(
                true,
                List.of("CORRUPT_MESSAGE", "NOT_ENOUGH_REPLICAS", "0", "1"),
                List.of("acknowledged a 0 0", "acknowledged b 0 1"));
    }

    private void assertResults(
            boolean corruptsFirstBatch, List<String> expectedBrokerResults, List<String> expectedLines)
            throws Exception {
        String program = Installation.getHomeDirectory()
                .resolve("system-tests/src/test/clients/errors/confluent_producer.py")
                .toString();
        LocalCluster cluster = fixture.getCluster();
        try (TestProcess producer = new TestProcess(ExternalPrograms.requirePython(), program);
                ProduceErrorProxy proxy = new ProduceErrorProxy(cluster.getNode(LEADER_ID), corruptsFirstBatch)) {
            cluster.killCluster();
            cluster.startCluster(cluster.getSpec()
                    .withNodeOverrides(
                            LEADER_ID,
                            new NodeOverrides(
                                    NodeOverrides.NONE.host(),
                                    List.of(),
                                    Map.of("advertised.host", BrokerProxy.HOST))));
            try (Admin admin = fixture.getClients().createAdmin()) {
                admin.createTopics(List.of(new NewTopic(TOPIC, Map.of(0, List.of(LEADER_ID, 1, 2)))))
                        .all()
                        .get();
            }
            cluster.waitUntilHealthy();
            producer.addArguments(fixture.getBootstrapServers(), TOPIC, "default")
                    .pipeInput()
                    .start();

            try (OutputStream input = producer.getProcess().getOutputStream()) {
                input.write("a:x\n".getBytes(UTF_8));
                input.flush();
                ClusterControl.waitUntil(
                        "the broker answers the first batch",
                        () -> !proxy.getBrokerResults().isEmpty());
                input.write("b:x\n".getBytes(UTF_8));
            }

            assertThat(producer.waitForExit().assertSuccess().getLines()).isEqualTo(expectedLines);
            assertThat(proxy.getBrokerResults()).isEqualTo(expectedBrokerResults);
            assertThat(fixture.getClients().readTopic(TOPIC))
                    .extracting(LogRecord::key)
                    .containsExactly("a", "b");
        }
    }
}
