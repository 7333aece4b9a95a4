package io.epochlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.ElectionType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Records Java and librdkafka transactions while each broker in turn, and so every coordinator and leader, is killed and frozen. */
@Tag("long")
class TransactionHistoryTest {
    private static final List<String> TRANSACTIONAL_IDS = List.of("java-0", "java-1", "librdkafka-0", "librdkafka-1");
    private static final int COMMITS_PER_PHASE = 5;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final Queue<String> javaLines = new ConcurrentLinkedQueue<>();
    private final List<TestProcess> processes = new ArrayList<>();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Future<?>> javaProducers = new ArrayList<>();
    private volatile boolean producing = true;
    private volatile boolean reading = true;

    @AfterEach
    void stopClients() {
        executor.shutdownNow();
        processes.forEach(TestProcess::close);
    }

    @Test
    void transactionsStayAtomicThroughKillsAndFreezes() throws Exception {
        String topic = fixture.getClients().createTopic("charges", TransactionEvent.PARTITION_COUNT);
        TransactionClients clients = new TransactionClients(fixture.getClients(), topic, javaLines::add);
        TRANSACTIONAL_IDS.subList(2, 4).forEach(id -> startPython("produce", topic, id));
        startPython("read", topic, "librdkafka");
        TRANSACTIONAL_IDS
                .subList(0, 2)
                .forEach(id ->
                        javaProducers.add(executor.submit(() -> clients.produceTransactions(id, () -> producing))));
        Future<?> javaReader = executor.submit(() -> {
            clients.readTopic("java", 1 << 20, () -> reading);
            clients.readTopic("replay", 1_000, () -> false);
        });

        awaitCommits();
        for (NodeSpec broker : fixture.getCluster().getBrokers()) {
            failBroker(fixture.getCluster(), broker.id());
        }
        producing = false;
        for (Future<?> producer : javaProducers) {
            producer.get(StockClients.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        }
        for (TestProcess process : processes) {
            process.getProcess().getOutputStream().close();
            assertThat(process.waitForExit().exitCode())
                    .as(process::readErrorOutput)
                    .isZero();
        }
        reading = false;
        javaReader.get(StockClients.TIMEOUT.toSeconds(), TimeUnit.SECONDS);

        Path historyFile = Files.write(Path.of("target", "transaction-history.txt"), listLines());
        List<TransactionEvent> events = Files.readAllLines(historyFile).stream()
                .map(TransactionEvent::parseLine)
                .toList();
        assertThat(TransactionChecker.findViolations(events, Set.of("java", "librdkafka", "replay")))
                .isEmpty();
        assertThat(events)
                .filteredOn(event -> event.kind() == TransactionEvent.Kind.FENCED)
                .extracting(TransactionEvent::transactionalId)
                .containsAll(TRANSACTIONAL_IDS);
    }

    private void failBroker(LocalCluster cluster, int brokerId) throws Exception {
        cluster.killNode(brokerId);
        awaitCommits();
        cluster.startNode(brokerId);
        cluster.waitUntilHealthy();
        try (Admin admin = cluster.createAdmin()) {
            admin.electLeaders(ElectionType.PREFERRED, null).partitions().get();
        }
        awaitCommits();
        cluster.pauseNode(brokerId);
        // Long enough for new leaders. The broker then resumes with the requests that it had received as the old one.
        Thread.sleep(3_000);
        cluster.resumeNode(brokerId);
        cluster.waitUntilHealthy();
        awaitCommits();
    }

    /** A producer ends at any error other than its fencing, so this also requires that faults fail no transaction. */
    private void awaitCommits() throws Exception {
        Map<String, Long> initialCounts =
                TRANSACTIONAL_IDS.stream().collect(Collectors.toMap(id -> id, this::countCommits));
        BooleanSupplier hasProgress = () -> TRANSACTIONAL_IDS.stream()
                .allMatch(id -> countCommits(id) >= initialCounts.get(id) + COMMITS_PER_PHASE);
        Polling.waitUntil(
                StockClients.TIMEOUT,
                () -> hasProgress.getAsBoolean()
                        || javaProducers.stream().anyMatch(Future::isDone)
                        || processes.stream()
                                .anyMatch(process -> !process.getProcess().isAlive()));
        for (Future<?> producer : javaProducers) {
            if (producer.isDone()) {
                producer.get();
            }
        }
        processes.forEach(process -> assertThat(process.getProcess().isAlive())
                .as(process::readErrorOutput)
                .isTrue());
        assertThat(hasProgress.getAsBoolean())
                .as(() -> TRANSACTIONAL_IDS.stream()
                                .map(id -> id + " has newCommitCount=" + (countCommits(id) - initialCounts.get(id)))
                                .toList()
                        + "; librdkafka's output:\n"
                        + processes.stream().map(TestProcess::readErrorOutput).toList())
                .isTrue();
    }

    private long countCommits(String id) {
        return listLines().stream()
                .filter(line -> line.startsWith("COMMITTED " + id))
                .count();
    }

    private List<String> listLines() {
        return Stream.concat(
                        javaLines.stream(),
                        processes.stream()
                                .flatMap(process -> process.readOutput().lines()))
                .toList();
    }

    private void startPython(String role, String topic, String name) {
        processes.add(new TestProcess(
                        ExternalPrograms.requirePython(),
                        "src/test/clients/confluent_transactions.py",
                        role,
                        fixture.getBootstrapServers(),
                        topic,
                        name)
                .pipeInput()
                .start());
    }
}
