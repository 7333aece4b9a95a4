package io.epochlog.systemtests.applications;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.PortRange;
import io.epochlog.systemtests.fixture.ApacheKafka;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A distributed Kafka Connect worker, with its defaults and config/clients/connect.properties. */
@Tag("long")
class ConnectTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS.withControllerCount(1));

    @TempDir
    Path directory;

    @AutoClose
    private final PortRange restPort = PortRange.reservePorts(1);

    @AutoClose
    private final HttpClient httpClient =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

    @Test
    void copiesEachLineOnceThroughBrokerKillsAndWorkerRestart() throws Exception {
        Path inputFile = Files.createFile(directory.resolve("input"));
        Path outputFile = Files.createFile(directory.resolve("output"));
        int lineCount;
        try (TestProcess worker = startWorker()) {
            createConnector(worker, "FileStreamSource", "topic", inputFile);
            createConnector(worker, "FileStreamSink", "topics", outputFile);
            lineCount = ApplicationChecks.writeThroughBrokerKills(
                    fixture.getCluster(),
                    worker,
                    this::appendLine,
                    () -> readOutput().size());
            assertOutput(worker, lineCount);
            // Connect serves this from the status topic.
            ApplicationChecks.waitForValue(
                    worker,
                    () -> sendRequest("GET", "FileStreamSink/tasks/0/status", ""),
                    status -> status.contains("RUNNING"));
            try (Admin admin = fixture.getCluster().createAdmin()) {
                assertThat(admin.describeTransactions(List.of("connect-cluster-connect"))
                                .all()
                                .get())
                        .as("the producer of the configuration topic, whose retries would otherwise be stored twice")
                        .hasSize(1);
            }
            worker.getProcess().destroy();
            assertThat(worker.waitForExit().errorOutput()).doesNotContain("PolicyViolationException");
        }
        appendLine(lineCount);

        // The connectors and their positions now exist only in the cluster.
        try (TestProcess worker = startWorker()) {
            assertOutput(worker, lineCount + 1);
        }
    }

    private TestProcess startWorker() throws IOException {
        Path settingsFile = Files.writeString(
                directory.resolve("worker.properties"),
                ApplicationChecks.readClientSettings("connect.properties")
                        + """
                bootstrap.servers=%s
                listeners=http://127.0.0.1:%d
                group.id=connect
                config.storage.topic=connect-configs
                offset.storage.topic=connect-offsets
                status.storage.topic=connect-status
                key.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter=org.apache.kafka.connect.json.JsonConverter
                """.formatted(fixture.getBootstrapServers(), restPort.getBasePort()));
        return ApacheKafka.createApplication("org.apache.kafka.connect.cli.ConnectDistributed", settingsFile.toString())
                .start();
    }

    private void createConnector(TestProcess worker, String className, String topicKey, Path file) throws IOException {
        String settings = new ObjectMapper()
                .writeValueAsString(Map.of("connector.class", className, "file", file.toString(), topicKey, "lines"));
        ApplicationChecks.waitForValue(
                worker,
                () -> sendRequest("PUT", className + "/config", settings),
                response -> response.contains("\"tasks\""));
    }

    /** Returns the response's body, or the error while the worker does not listen. */
    private String sendRequest(String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://127.0.0.1:%d/connectors/%s".formatted(restPort.getBasePort(), path)))
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .timeout(StockClients.TIMEOUT)
                .build();
        return httpClient
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .thenApply(HttpResponse::body)
                .exceptionally(Throwable::toString)
                .join();
    }

    private void appendLine(int index) throws IOException {
        Files.writeString(directory.resolve("input"), "line-" + index + "\n", StandardOpenOption.APPEND);
    }

    private void assertOutput(TestProcess worker, int lineCount) {
        List<String> expectedLines =
                IntStream.range(0, lineCount).mapToObj(index -> "line-" + index).toList();
        assertThat(ApplicationChecks.waitForValue(
                        worker, this::readOutput, lines -> lines.contains(expectedLines.getLast())))
                .isEqualTo(expectedLines);
    }

    private List<String> readOutput() {
        return Assertions.linesOf(directory.resolve("output"));
    }
}
