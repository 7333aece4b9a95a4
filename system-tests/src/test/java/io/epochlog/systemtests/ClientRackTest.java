package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Metric;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers that name a rack, which has a replica of every partition and leads a third of them. */
class ClientRackTest {
    private static final String RACK = "rack-0";

    @RegisterExtension
    static final ClusterFixture CLUSTER =
            new ClusterFixture(ClusterSpec.DEFAULTS.withControllerCount(1).withRacks(3));

    private final StockClients clients = CLUSTER.getClients();

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void javaConsumerReadsFromTheBrokerInItsRack(String protocol) throws Exception {
        List<LogRecord> records = clients.produceRecords(clients.createTopic(protocol, 6), 300);
        try (KafkaConsumer<String, String> consumer =
                clients.createConsumer(Map.of("group.id", protocol, "group.protocol", protocol, "client.rack", RACK))) {
            consumer.subscribe(List.of(protocol));

            assertThat(StockClients.pollRecords(consumer, records.size())).isEqualTo(records);
            assertThat(consumer.metrics().values())
                    .filteredOn(metric -> metric.metricName().name().equals("preferred-read-replica"))
                    .map(Metric::metricValue)
                    .as("broker 0 as a follower, or none where it leads")
                    .containsOnly(0, -1);
        }
    }

    @Test
    void kcatReadsAllRecords() throws Exception {
        List<LogRecord> records = clients.produceRecords(clients.createTopic("kcat", 6), 300);
        TestProcess kcat = new TestProcess(ExternalPrograms.requireProgram("kcat"), "-F", "/dev/null")
                .addArguments("-b", CLUSTER.getBootstrapServers(), "-X", "client.rack=" + RACK)
                .addArguments("-G", "kcat", "-X", "auto.offset.reset=earliest", "-e", "kcat");

        assertThat(kcat.run().assertSuccess().getLines())
                .containsExactlyInAnyOrderElementsOf(
                        records.stream().map(LogRecord::value).toList());
    }
}
