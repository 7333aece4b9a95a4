package io.epochlog.bench.transaction;

import io.epochlog.bench.common.BenchException;
import io.epochlog.bench.measure.LatencySeries;
import io.epochlog.bench.measure.LatencySummary;
import io.epochlog.bench.measure.ProcessMonitor;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Runs a {@link TransactionLoad} in closed loop. Each producer has its own partitions, and one consumer verifies them all meanwhile. */
public final class TransactionBench {
    private static final String TOPIC_NAME = "transactions";
    private static final int VALUE_BYTES = 200;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

    private final TransactionLoad load;
    private final LocalCluster cluster;
    private final int endSecond;
    private final LatencySeries latencies;
    private final AtomicLong committedRecordCount = new AtomicLong();
    private volatile boolean producing = true;

    public TransactionBench(TransactionLoad load, LocalCluster cluster) {
        this.load = load;
        this.cluster = cluster;
        endSecond = load.warmupSeconds() + load.durationSeconds();
        latencies = new LatencySeries(endSecond);
    }

    public TransactionReport runLoad() throws ExecutionException, InterruptedException {
        try (Admin admin = cluster.createAdmin()) {
            admin.createTopics(List.of(new NewTopic(TOPIC_NAME, countPartitions(), (short) 3)
                            .configs(Map.of("min.insync.replicas", "2"))))
                    .all()
                    .get();
        }
        List<KafkaProducer<byte[], byte[]>> producers = IntStream.range(0, load.producerCount())
                .mapToObj(this::createProducer)
                .toList();
        ExecutorService executor =
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
        try {
            producers.parallelStream().forEach(KafkaProducer::initTransactions);
            Future<Long> verification = executor.submit(this::verifyRecords);
            long startNanos = System.nanoTime();
            CompletableFuture<Void> production = CompletableFuture.allOf(IntStream.range(0, producers.size())
                    .mapToObj(index -> CompletableFuture.runAsync(
                            () -> commitTransactions(producers.get(index), index, startNanos), executor))
                    .toArray(CompletableFuture<?>[]::new));
            double cpuSeconds = measureBrokerCpuSeconds();
            production.get();
            producing = false;
            LatencySummary latency = latencies.summarize(load.warmupSeconds(), endSecond);
            return new TransactionReport(
                    latency,
                    (double) latency.count() / load.durationSeconds(),
                    latency.count() / cpuSeconds,
                    verification.get(DRAIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
        } catch (TimeoutException e) {
            throw new BenchException(
                    "the consumer did not get recordCount=" + committedRecordCount + " within " + DRAIN_TIMEOUT, e);
        } finally {
            executor.shutdownNow();
            producers.forEach(producer -> producer.close(Duration.ZERO));
        }
    }

    private double measureBrokerCpuSeconds() throws InterruptedException {
        Map<Integer, ProcessMonitor> monitors =
                cluster.getBrokers().stream().collect(Collectors.toMap(NodeSpec::id, _ -> new ProcessMonitor()));
        for (int seconds : List.of(load.warmupSeconds(), load.durationSeconds())) {
            Thread.sleep(Duration.ofSeconds(seconds));
            monitors.forEach((brokerId, monitor) -> monitor.sample(cluster.getPid(brokerId)));
        }
        return monitors.values().stream()
                .mapToDouble(monitor -> monitor.getUsage(1).cpuSeconds())
                .sum();
    }

    private void commitTransactions(KafkaProducer<byte[], byte[]> producer, int producerIndex, long startNanos) {
        long[] nextSequences = new long[load.partitionCount()];
        for (long beginUs = computeElapsedUs(startNanos);
                beginUs < TimeUnit.SECONDS.toMicros(endSecond);
                beginUs = computeElapsedUs(startNanos)) {
            producer.beginTransaction();
            for (int recordIndex = 0; recordIndex < load.recordCount(); recordIndex++) {
                int index = recordIndex % load.partitionCount();
                // The commit fails if a send has.
                var _ = producer.send(new ProducerRecord<>(
                        TOPIC_NAME,
                        producerIndex * load.partitionCount() + index,
                        null,
                        ByteBuffer.allocate(VALUE_BYTES)
                                .putLong(nextSequences[index]++)
                                .array()));
            }
            // The client's sender checks for unsent batches before it takes its lock, so without a flush EndTxn can
            // overtake them.
            producer.flush();
            producer.commitTransaction();
            latencies.recordLatency(beginUs, computeElapsedUs(startNanos));
            committedRecordCount.addAndGet(load.recordCount());
        }
    }

    private long verifyRecords() {
        SequenceVerifier verifier = new SequenceVerifier(countPartitions());
        try (KafkaConsumer<byte[], byte[]> consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        cluster.getBootstrapServers(),
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest"),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer())) {
            consumer.assign(IntStream.range(0, countPartitions())
                    .mapToObj(index -> new TopicPartition(TOPIC_NAME, index))
                    .toList());
            while (producing || verifier.getRecordCount() < committedRecordCount.get()) {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record -> verifier.verifyRecord(
                                record.partition(),
                                ByteBuffer.wrap(record.value()).getLong()));
            }
        }
        return verifier.getRecordCount();
    }

    private KafkaProducer<byte[], byte[]> createProducer(int index) {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", cluster.getBootstrapServers(), "transactional.id", "bench-" + index),
                new ByteArraySerializer(),
                new ByteArraySerializer());
    }

    private int countPartitions() {
        return load.producerCount() * load.partitionCount();
    }

    private static long computeElapsedUs(long startNanos) {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
    }
}
