package io.epochlog.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.bench.TestWorkloads;
import io.epochlog.bench.workload.RecordIdentity;
import io.epochlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard {@code i} runs producer {@code i}. Each group's partition moves from shard 0 to shard 1 near offset 600. */
class ShardMergerTest {
    private static final int RECORD_COUNT = 2500;

    private final Workload workload = TestWorkloads.createWorkload();
    private final List<TestObserver> shards =
            List.of(new TestObserver(workload, true), new TestObserver(workload, true));
    private final List<RecordIdentity> log = TestObserver.createLog(RECORD_COUNT);

    @BeforeEach
    void acknowledgeLog() {
        IntStream.range(0, RECORD_COUNT)
                .forEach(offset -> shards.get(offset % 2).acknowledge(log.get(offset), offset));
    }

    @Test
    void acceptsHandoverWithRedelivery() {
        deliverWithHandover(log, 400);
        assertThat(mergeShards()).isEqualTo(new Verification(2500, 2500, 0, 5000, 400, 0, Map.of(), List.of()));
    }

    /** The offsets are in a summed block, the block of the handover, another summed block and the last, partial block. */
    @ParameterizedTest
    @ValueSource(ints = {10, 620, 2000, 2490})
    void detectsSwappedRecordsOfTwoProducers(int offset) {
        Collections.swap(log, offset, offset + 1);
        deliverWithHandover(log, 600);
        assertThat(shards)
                .allSatisfy(shard -> assertThat(shard.verifier.getProgress().violationCount())
                        .isZero());
        assertThat(mergeShards().violationsByKind()).containsOnlyKeys(ViolationKind.REPLACED);
    }

    @Test
    void detectsTailThatChangedBeforeItsRedelivery() {
        List<RecordIdentity> firstReading = new ArrayList<>(log);
        Collections.swap(firstReading, 598, 599);
        deliverWithHandover(firstReading, 100);
        assertThat(mergeShards().violationsByKind()).containsOnlyKeys(ViolationKind.REPLACED);
    }

    @Test
    void detectsOffsetSkippedAtTheHandover() {
        deliverWithHandover(log, 601);
        assertThat(mergeShards().violationsByKind()).containsExactly(Map.entry(ViolationKind.MISSING, 2L));
    }

    @Test
    void detectsDuplicateWhoseOriginalAnotherShardReceived() {
        log.add(log.getFirst());
        for (int groupIndex = 0; groupIndex < 2; groupIndex++) {
            shards.get(0).deliver(groupIndex, log, IntStream.range(0, RECORD_COUNT));
            shards.get(1).deliver(groupIndex, log, IntStream.of(RECORD_COUNT));
        }
        assertThat(mergeShards().violationsByKind()).containsOnlyKeys(ViolationKind.DUPLICATE);
    }

    @Test
    void detectsAcknowledgedRecordThatNoShardReceived() {
        log.removeLast();
        deliverWithHandover(log, 600);
        assertThat(mergeShards().violationsByKind()).containsOnlyKeys(ViolationKind.MISSING);
    }

    private void deliverWithHandover(List<RecordIdentity> firstReading, int resumeOffset) {
        for (int groupIndex = 0; groupIndex < 2; groupIndex++) {
            shards.get(0).deliver(groupIndex, firstReading, IntStream.range(0, 600));
            shards.get(1).deliver(groupIndex, log, IntStream.range(resumeOffset, log.size()));
        }
    }

    private Verification mergeShards() {
        ShardMerger merger = new ShardMerger(workload);
        shards.forEach(shard -> merger.addShard(shard.verifier.finish(), shard.verifier.createDigests()));
        return merger.finish();
    }
}
