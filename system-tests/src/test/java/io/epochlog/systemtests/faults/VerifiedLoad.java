package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.bench.client.ConsumerTask;
import io.epochlog.bench.client.ProducerTask;
import io.epochlog.bench.client.RunContext;
import io.epochlog.bench.client.stock.StockClientPool;
import io.epochlog.bench.cluster.TopicAdmin;
import io.epochlog.bench.measure.LatencySeries;
import io.epochlog.bench.measure.RunStatistics;
import io.epochlog.bench.verify.Verification;
import io.epochlog.bench.verify.Verifier;
import io.epochlog.bench.verify.ViolationKind;
import io.epochlog.bench.workload.Workload;
import io.epochlog.bench.workload.WorkloadParser;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.StockClients;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;

/**
 * Stock Java producers and two consumer groups that run until {@link #verifyHistory}. The benchmark's verifier records
 * every acknowledgement, delivery and commit. Confined to the test's thread.
 *
 * <ul>
 *   <li>P1: a new group finally reads each acknowledged record, unchanged, at its acknowledged offset.
 *   <li>P2: all groups receive the same record at each offset, and {@code cluster verify} finds identical replicas.
 *   <li>P3: no consumer skips or repeats an offset, and no confirmed commit is lost.
 *   <li>P4: each producer's sequence numbers increase strictly within a partition.
 *   <li>P5: {@link #assertFailover} limits the stall that clients observe, and both groups keep receiving and committing.
 * </ul>
 */
public final class VerifiedLoad implements AutoCloseable {
    public static final Duration STALL_LIMIT = Duration.ofSeconds(5);

    /** The timeouts that docs/using/clients.md publishes. */
    public static final Map<String, String> CLIENT_TIMEOUTS =
            Map.of("request.timeout.ms", "2000", "socket.connection.setup.timeout.ms", "2000");

    /** Workload overrides for a topic with one partition. */
    public static final Map<String, String> ONE_PARTITION =
            Map.of("brokers", "1", "partitions_per_broker", "1", "producers_per_broker", "4", "rate_per_broker", "200");

    private static final int GROUP_COUNT = 2;
    private static final long US_PER_SECOND = 1_000_000;
    private static final String WORKLOAD = """
            brokers=3
            topics=1
            partitions_per_broker=4
            consumers_per_broker=1
            producers_per_broker=1
            groups=2
            rate_per_broker=100
            value_sizes=200:9,4000:1
            key_count=1000
            zipf_exponent=0.8
            burst=none
            linger_ms=5
            compression=none
            group_protocol=consumer
            commit_interval_ms=500
            warmup_s=0
            duration_s=400
            replay_at_s=399
            faults=none
            seed=1
            """;

    private final ClusterControl control;
    private final RunContext context;
    private final StockClientPool producerPool;
    private final StockClientPool consumerPool;
    private final List<ProducerTask> producers;
    private final CommitProbe commitProbe;

    /** Starts the clients on a new topic with a replica on every broker, and returns once records flow. */
    public VerifiedLoad(ClusterFixture fixture, Map<String, String> workloadOverrides) throws Exception {
        control = new ClusterControl(fixture);
        Map<String, String> overrides = new HashMap<>(workloadOverrides);
        CLIENT_TIMEOUTS.forEach((key, value) -> {
            overrides.putIfAbsent("producer." + key, value);
            overrides.putIfAbsent("consumer." + key, value);
        });
        Workload workload = WorkloadParser.parseProperties(
                WorkloadParser.parseText(WORKLOAD, "faults").properties(), overrides);
        context = RunContext.create(workload, fixture.getBootstrapServers(), "faults", false);
        try (Admin admin = fixture.getClients().createAdmin()) {
            short replicaCount = (short) fixture.getCluster().getBrokers().size();
            admin.createTopics(
                            List.of(new NewTopic(getTopic(), workload.topology().partitionCount(), replicaCount)))
                    .all()
                    .get();
        }
        producerPool = new StockClientPool(context);
        consumerPool = new StockClientPool(context);
        producers = IntStream.range(0, workload.topology().producerCount())
                .mapToObj(index -> new ProducerTask(context, index))
                .toList();
        commitProbe = new CommitProbe(fixture.getClients(), new TopicPartition(getTopic(), 0), context.errors());
        try {
            IntStream.range(0, GROUP_COUNT).forEach(this::startGroup);
            producerPool.startProducers(producers);
            context.clock().setStartTime(Instant.now());
            waitForDelivery();
            waitForDelivery();
        } catch (RuntimeException | AssertionError e) {
            close();
            throw e;
        }
    }

    public VerifiedLoad(ClusterFixture fixture) throws Exception {
        this(fixture, Map.of());
    }

    /** A step of a test. */
    public interface FaultAction {
        void run() throws Exception;
    }

    public String getTopic() {
        return context.names().getTopicName(0);
    }

    /** See {@link Verifier#declareOffsetGap}. Any other gap is a violation. */
    public void declareOffsetGap(int partition, long startOffset, long endOffset) {
        context.verifier().declareOffsetGap(partition, startOffset, endOffset);
    }

    CommitProbe getCommitProbe() {
        return commitProbe;
    }

    Verification getProgress() {
        return context.verifier().getProgress();
    }

    /** P5: runs {@code action}, and requires service to resume in the state that it leaves, within the limit. */
    public void assertFailover(String description, FaultAction action) throws Exception {
        RunQueueDelay delay = new RunQueueDelay();
        long stallMs = measureStallMs(action);
        assertStall(description + " (client run queue delay " + delay.measureMaxDelayMs() + " ms)", stallMs);
    }

    /**
     * P5 for faults during which the promises require partitions to be unavailable: the limit applies from the end of
     * {@code action}, which makes an election possible, until the backlog is delivered.
     */
    public void assertRecovery(String description, FaultAction action) throws Exception {
        AtomicLong recoveryMs = new AtomicLong();
        long outageMs = measureStallMs(() -> {
            action.run();
            long startUs = context.clock().getTimeUs();
            waitForDelivery(getSecond());
            recoveryMs.set((context.clock().getTimeUs() - startUs) / 1_000);
        });
        assertThat(outageMs).as("the stall measurement includes the outage").isGreaterThan(recoveryMs.get());
        assertStall(description + " (end of an outage of " + outageMs + " ms)", recoveryMs.get());
    }

    public static void assertStall(String description, long stallMs) {
        printStall(description, stallMs);
        assertThat(stallMs).as("longest stall in ms: %s", description).isLessThanOrEqualTo(STALL_LIMIT.toMillis());
    }

    /** P1: no write is acknowledged for {@code duration}, although the producers keep sending. */
    public void assertWritesRefused(Duration duration) throws InterruptedException {
        // Acknowledgements of earlier commits may still be in transit.
        int startSecond = getSecond() + 1;
        context.clock().sleepUntil(startSecond * US_PER_SECOND + duration.toMillis() * 1_000);
        assertThat(countRecords(context.statistics().getSendDelay(), startSecond, Integer.MAX_VALUE))
                .isPositive();
        assertThat(countRecords(context.statistics().getAcknowledgement(), startSecond, Integer.MAX_VALUE))
                .as("acknowledged records")
                .isZero();
    }

    /** Waits until each record that is due by the end of this second is acknowledged and delivered to both groups. */
    public void waitForDelivery() {
        waitForDelivery(getSecond() + 1);
    }

    private void waitForDelivery(int endSecond) {
        RunStatistics statistics = context.statistics();
        ClusterControl.waitUntil("all records before second " + endSecond + " are acknowledged and delivered", () -> {
            assertNoViolation(getProgress());
            if (producers.stream().anyMatch(producer -> producer.getNextTimeUs() < endSecond * US_PER_SECOND)) {
                return false;
            }
            long sentCount = countRecords(statistics.getSendDelay(), 0, endSecond);
            return countRecords(statistics.getAcknowledgement(), 0, endSecond) == sentCount
                    && countRecords(statistics.getEndToEnd(), 0, endSecond) == GROUP_COUNT * sentCount;
        });
    }

    /** Stops the load, has a new group read the whole topic, and checks P1 to P4. */
    public void verifyHistory() {
        waitForDelivery();
        commitProbe.waitForProgress();
        Verification verification = finishHistory();
        assertNoViolation(verification);
        assertThat(control.verifyReplicas()).isGreaterThanOrEqualTo(verification.acknowledgedCount());
    }

    /** Stops the clients once a new group has read the whole topic or a violation is found. */
    public Verification finishHistory() {
        producerPool.close();
        startGroup(GROUP_COUNT);
        Verifier verifier = context.verifier();
        try (TopicAdmin admin = new TopicAdmin(context.workload(), context.bootstrapServers(), context.names())) {
            verifier.checkLogEndOffsets(admin::listEndOffsets);
        }
        // The final check names the offsets that are missing after a timeout. After an undeclared gap, the new group
        // reads on until it shows which records are lost.
        Polling.waitUntil(
                StockClients.TIMEOUT,
                () -> verifier.isDrained()
                        || !Set.of(ViolationKind.INVALID_OFFSET)
                                .containsAll(getProgress().violationsByKind().keySet()));
        close();
        return verifier.finish();
    }

    @Override
    public void close() {
        producerPool.close();
        consumerPool.close();
        commitProbe.close();
    }

    private long measureStallMs(FaultAction action) throws Exception {
        int startSecond = getSecond();
        action.run();
        waitForDelivery();
        List<Long> stallsUs = context.statistics().getStalls().getLongestStallsUs();
        return Collections.max(stallsUs.subList(startSecond, stallsUs.size())) / 1_000;
    }

    private void assertNoViolation(Verification verification) {
        assertThat(verification.violationCount())
                .as("violations: %s", verification)
                .isZero();
        assertThat(context.errors().getErrors()).as("client errors").isEmpty();
    }

    private void startGroup(int groupIndex) {
        int memberCount =
                groupIndex == GROUP_COUNT ? 1 : context.workload().topology().consumerCount();
        consumerPool.startConsumers(IntStream.range(0, memberCount)
                .mapToObj(index -> new ConsumerTask(context, groupIndex, index))
                .toList());
    }

    private int getSecond() {
        return (int) (context.clock().getTimeUs() / US_PER_SECOND);
    }

    private static long countRecords(LatencySeries series, int startSecond, int endSecond) {
        return series.summarize(startSecond, endSecond).count();
    }

    /** The load average helps to distinguish a slow failover from an overloaded machine. */
    private static void printStall(String description, long stallMs) {
        System.out.print(String.format(
                Locale.ROOT,
                "stall %5d ms  load average %5.1f  %s%n",
                stallMs,
                ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage(),
                description));
    }
}
