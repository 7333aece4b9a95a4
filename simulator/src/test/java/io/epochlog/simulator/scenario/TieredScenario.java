package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.testkit.SimulatedObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** One tiered partition of a {@link ClusterScenario}, and one producer whose record at offset N has the sequence N. */
final class TieredScenario {
    static final Map<String, String> UPLOADS = Map.of("remote.storage.enable", "true");
    static final Map<String, String> DROPS = Map.of("remote.storage.enable", "true", "local.retention.bytes", "0");
    static final int BATCH_RECORD_COUNT = 10;

    private static final long PRODUCER_ID = 7;

    final ClusterScenario scenario;
    final SimulatedObjectStore bucket;
    int recordCount;

    TieredScenario(ClusterScenario scenario) {
        this.scenario = scenario;
        bucket = Objects.requireNonNull(scenario.cluster.findObjectStore());
    }

    TieredScenario(Map<String, String> topicSettings) {
        this(new ClusterScenario(
                3, List.of(List.of(Scenario.A, Scenario.B, Scenario.C)), NodeSettings.FIXED_LEADERS, topicSettings));
    }

    static MemoryRecords createBatch(int firstSequence, IntToLongFunction timestamps) {
        SimpleRecord[] records = IntStream.range(firstSequence, firstSequence + BATCH_RECORD_COUNT)
                .mapToObj(sequence -> new SimpleRecord(
                        timestamps.applyAsLong(sequence),
                        ByteBuffer.allocate(Long.BYTES)
                                .putLong((PRODUCER_ID << 32) + sequence)
                                .array()))
                .toArray(SimpleRecord[]::new);
        return MemoryRecords.withIdempotentRecords(Compression.NONE, PRODUCER_ID, (short) 0, firstSequence, records);
    }

    KafkaTestClient connectLeader() {
        return scenario.connectClient(scenario.getLeaderId());
    }

    void produceBatches(int batchCount) {
        produceBatches(batchCount, sequence -> sequence);
    }

    void produceBatches(int batchCount, IntToLongFunction timestamps) {
        KafkaTestClient client = connectLeader();
        for (int index = 0; index < batchCount; index++) {
            assertThat(client.produceBatch(0, createBatch(recordCount, timestamps)))
                    .isEqualTo("offset=" + recordCount);
            recordCount += BATCH_RECORD_COUNT;
        }
    }

    RemotePointer getPointer() {
        return scenario.getImage().getRemote().getPointer(PARTITION_ID);
    }

    /** Waits until the brokers hold no record below the leader's high watermark. */
    void awaitDrops(int... brokerIds) {
        long endOffset = scenario.getHighWatermark(scenario.getLeaderId());
        scenario.waitUntil(() -> IntStream.of(brokerIds)
                .allMatch(brokerId -> scenario.getLog(brokerId).getLogStartOffset() == endOffset));
    }

    void awaitCompleteBucket() {
        assertThat(scenario.cluster.pollUntil(
                        () -> scenario.checker.getBucketChecker().findIncompleteWork() == null, Scenario.TIMEOUT_MS))
                .as(() -> scenario.checker.getBucketChecker().findIncompleteWork())
                .isTrue();
    }

    void alterSettings(Map<String, String> settings) {
        assertThat(requestSettings(settings)).isEqualTo("accepted");
    }

    /** Returns "accepted", or the controller's message. */
    String requestSettings(Map<String, String> settings) {
        ControllerReply reply = scenario.callController(
                scenario.getLeaderId(),
                new ControllerRequest.AlterTopicSettings(Scenario.TOPIC_ID, settings, List.of(), false));
        return reply instanceof ControllerReply.Failure failure ? failure.message() : "accepted";
    }

    /** Requires that a consumer gets each offset from {@code startOffset} to {@link #recordCount}, without an error. */
    void assertRecordsAreReadable(long startOffset) {
        assertThat(connectLeader().listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP))
                .isEqualTo("offset=" + startOffset);
        KafkaTestClient client = connectLeader();
        long deadlineMs = scenario.simulation.getNowMs() + Scenario.TIMEOUT_MS;
        for (long offset = startOffset; offset < recordCount; ) {
            String result = client.fetchRecords(offset, -1);
            assertThat(result).as("result at offset=%d", offset).startsWith("offsets=");
            assertThat(scenario.simulation.getNowMs()).isLessThan(deadlineMs);
            for (MatchResult match :
                    Pattern.compile("\\d+").matcher(result).results().toList()) {
                long fetchedOffset = Long.parseLong(match.group());
                assertThat(fetchedOffset).isLessThanOrEqualTo(offset);
                offset = Math.max(offset, fetchedOffset + 1);
            }
        }
    }

    /** Omits claims. */
    List<String> listKeys(String suffix) {
        return bucket.getObjects().keySet().stream()
                .filter(key -> key.endsWith(suffix) && !key.contains("/claims/"))
                .toList();
    }

    /** Returns what the leader reports to {@code cluster health}. */
    List<String> listProblems() {
        return ((OperatorResponse.BucketProblems)
                        connectLeader().callOperator(new OperatorRequest.ListBucketProblems()))
                .problems();
    }
}
