package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.Polling;
import io.epochlog.runtime.Release;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DevCommandTest {
    @TempDir
    Path directory;

    @Test
    void servesStockClientsWithoutSetupAndDeletesItsData() throws Exception {
        try (TestProcess cluster = createCommand(0).start()) {
            cluster.waitForOutput("\n");
            String bootstrapServers = cluster.readOutput().strip();
            StockClients clients = new StockClients(bootstrapServers);
            List<LogRecord> records = clients.produceRecords("events", 100);
            try (KafkaConsumer<String, String> consumer =
                    clients.createConsumer(Map.of("group.id", "billing", "auto.offset.reset", "earliest"))) {
                consumer.subscribe(List.of("events"));
                assertThat(StockClients.pollRecords(consumer, records.size())).isEqualTo(records);
            }
            assertThat(TestProcess.createEpochlog("broker", "list", "--json", "--bootstrap-server", bootstrapServers)
                            .run()
                            .assertSuccess()
                            .parseJson()
                            .findValuesAsText("release"))
                    .containsExactly(Release.VERSION, Release.VERSION, Release.VERSION);

            cluster.getProcess().destroy();

            assertThat(cluster.waitForExit().getLines()).containsExactly(bootstrapServers);
            waitForDeletion();
        }
    }

    @Test
    void namesPortInUseAndDeletesItsData() throws Exception {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThat(createCommand(socket.getLocalPort())
                            .run()
                            .assertExitCode(2)
                            .errorOutput())
                    .contains("kafka.port");
        }
        waitForDeletion();
    }

    @Test
    void refusesSettingThatItWouldIgnore() {
        createCommand(0).addArguments("--set", "data.directory=kept").run().assertFailure(2, "data.directory");
        waitForDeletion();
    }

    private void waitForDeletion() {
        assertThat(Polling.waitUntil(
                        StockClients.TIMEOUT,
                        () -> Stream.of(directory.toFile().list()).noneMatch(name -> name.startsWith("epochlog-"))))
                .isTrue();
    }

    private TestProcess createCommand(int port) {
        return TestProcess.createEpochlog("dev", "--port", String.valueOf(port))
                .setEnvironment("EPOCHLOG_JVM_OPTIONS", "-Djava.io.tmpdir=" + directory);
    }
}
