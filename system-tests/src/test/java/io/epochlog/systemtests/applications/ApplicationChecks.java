package io.epochlog.systemtests.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** The fault and the assertions that the tests of Kafka's applications share. */
final class ApplicationChecks {
    private static final int MIN_INPUT_COUNT_PER_PHASE = 500;

    private ApplicationChecks() {}

    interface InputWriter {
        void writeInput(int index) throws Exception;
    }

    /**
     * Writes an input every 2 ms. Once the application has output, kills and restarts each broker in turn, and so every
     * leader and coordinator. Returns the number of inputs.
     */
    static int writeThroughBrokerKills(
            LocalCluster cluster, TestProcess application, InputWriter writer, IntSupplier outputCounter)
            throws Exception {
        AtomicInteger inputCount = new AtomicInteger();
        AtomicBoolean isStopped = new AtomicBoolean();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Integer> finalCount = executor.submit(() -> {
                while (!isStopped.get()) {
                    writer.writeInput(inputCount.getAndIncrement());
                    Thread.sleep(2);
                }
                return inputCount.get();
            });
            try {
                waitForValue(application, outputCounter::getAsInt, count -> count > 0);
                for (NodeSpec broker : cluster.getBrokers()) {
                    cluster.killNode(broker.id());
                    int minInputCount = inputCount.get() + MIN_INPUT_COUNT_PER_PHASE;
                    waitForValue(application, inputCount::get, count -> count >= minInputCount || finalCount.isDone());
                    cluster.startNode(broker.id());
                    cluster.waitUntilHealthy();
                }
            } finally {
                isStopped.set(true);
            }
            return finalCount.get();
        }
    }

    /** Fails with the application's log if it exits or the timeout passes first. */
    static <T> T waitForValue(TestProcess application, Supplier<T> probe, Predicate<T> isExpected) {
        T value = Polling.pollUntil(
                StockClients.TIMEOUT,
                Duration.ofMillis(250),
                probe,
                isExpected.or(_ -> !application.getProcess().isAlive()));
        assertThat(isExpected.test(value))
                .as(() -> "the last value is %.2000s; the application's log is:%n%s"
                        .formatted(value, application.readErrorOutput()))
                .isTrue();
        return value;
    }

    /** Returns the committed records sorted by partition, or none if the topic does not exist yet. */
    static List<LogRecord> readCommitted(StockClients clients, String topic) {
        try (KafkaConsumer<String, String> consumer =
                clients.createConsumer(Map.of("isolation.level", "read_committed"))) {
            List<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                    .map(info -> new TopicPartition(topic, info.partition()))
                    .toList();
            return partitions.isEmpty() ? List.of() : StockClients.readToEnd(consumer, partitions);
        }
    }

    static String readClientSettings(String fileName) throws IOException {
        return Files.readString(
                Installation.getHomeDirectory().resolve("config/clients").resolve(fileName));
    }
}
