package io.epochlog.storage.repair;

import static io.epochlog.storage.producer.SegmentDropMatchTest.appendBatch;
import static io.epochlog.storage.producer.SegmentDropMatchTest.createBatch;
import static io.epochlog.storage.producer.SegmentDropMatchTest.matchBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.ReplicatedStores;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.SegmentDropMatchTest;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.testkit.ExpectedFailures;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** P4: a replica whose copy of an expired batch is damaged takes the digest and the timestamp bound from another. */
class EvidenceRepairTest {
    private static final BatchMatch STORED = new BatchMatch.Stored(0, 1);

    private final ReplicatedStores replicas = new ReplicatedStores(1, 3, StorageSettings.TINY);
    private final StoreFixture first = replicas.getStore(0);

    enum Damage {
        ONE_BIT,
        TWO_BITS,
        MISSING_SEGMENT
    }

    @BeforeEach
    void appendOriginal() {
        for (StoreFixture fixture : replicas.stores) {
            fixture.getLog().startEpoch(0);
            appendBatch(fixture, createBatch(0, 0, 100, "a"));
            fixture.getLog().advanceHighWatermark(1);
        }
    }

    @ParameterizedTest
    @EnumSource(Damage.class)
    void batchThatExpiredWhileDamagedHasItsDigest(Damage damage) {
        replicas.evictCaches();
        damageSegment(first, damage);
        expireRecords();

        assertThat(matchBatch(first, createBatch(0, 0, 100, "a"))).isEqualTo(STORED);
        assertThat(matchBatch(first, createBatch(0, 0, 100, "c"))).isEqualTo(new BatchMatch.Absent(true));
    }

    @ParameterizedTest(name = "damagedIndex={0}")
    @ValueSource(ints = {1, 2})
    void digestComesFromTheOnlyIntactReplica(int damagedIndex) {
        replicas.evictCaches();
        damageSegment(first, Damage.TWO_BITS);
        damageSegment(replicas.getStore(damagedIndex), Damage.TWO_BITS);
        expireRecords();

        assertThat(replicas.stores)
                .allSatisfy(fixture -> assertThat(matchBatch(fixture, createBatch(0, 0, 100, "a")))
                        .isEqualTo(STORED));
    }

    @Test
    void retryOfExpiredBatchInRetainedSegmentWaitsForItsDigest() {
        replicas.stores.forEach(fixture -> appendBatch(fixture, createBatch(0, 1, 100, "b")));
        replicas.evictCaches();
        replicas.stores.forEach(fixture -> fixture.getLog().advanceLogStart(1));
        damageSegment(first, Damage.TWO_BITS);

        assertThat(matchBatch(first, createBatch(0, 0, 100, "a"))).isEqualTo(new BatchMatch.Unreadable());
        first.waitUntil(() -> replicas.countDamagedRanges(0) == 0);
        assertThat(matchBatch(first, createBatch(0, 0, 100, "a"))).isEqualTo(STORED);
    }

    @Test
    void timestampBoundOfDamagedSegmentExcludesTruncatedBatches() {
        appendBatch(first, createBatch(0, 1, 200, "b"));
        first.forceCheckpoint();
        first.awaitCompletion(done -> first.getLog().truncate(new LogPosition(0, 1), false, done));
        first.awaitDurable();
        replicas.evictCaches();
        damageSegment(first, Damage.ONE_BIT);
        expireRecords();

        assertThat(matchBatch(first, createBatch(1, 0, 200, "b"))).isEqualTo(new BatchMatch.Absent(false));
    }

    @ParameterizedTest(name = "peersReachable={0}")
    @ValueSource(booleans = {false, true})
    void segmentIsDroppedIfNoReplicaOffersTheDigest(boolean peersReachable) {
        replicas.evictCaches();
        if (peersReachable) {
            replicas.stores.forEach(fixture -> damageSegment(fixture, Damage.TWO_BITS));
        } else {
            damageSegment(first, Damage.TWO_BITS);
            replicas.unreachableIndexes.addAll(List.of(1, 2));
        }
        expireRecords();

        assertThat(matchBatch(first, createBatch(0, 0, 100, "a"))).isEqualTo(new BatchMatch.Conflict(false));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void batchThatExpiredWhileIntactReplicasWereDownHasItsDigestOnceTheyReturn() {
        BatchMatch match = ExpectedFailures.runSetUp(() -> {
            replicas.evictCaches();
            damageSegment(first, Damage.TWO_BITS);
            replicas.unreachableIndexes.addAll(List.of(1, 2));
            expireRecords();
            replicas.unreachableIndexes.clear();
            first.simulation.runForMs(60_000);
            return matchBatch(first, createBatch(0, 0, 100, "a"));
        });

        assertThat(match).isEqualTo(STORED);
    }

    /** Returns once no replica has a segment, also after a restart. */
    private void expireRecords() {
        replicas.stores.forEach(SegmentDropMatchTest::expireRecords);
        first.waitUntil(() -> replicas.stores.stream()
                .allMatch(fixture -> fixture.listFiles(".segment").isEmpty()
                        && fixture.listFiles(".index").isEmpty()));
        replicas.evictCaches();
    }

    private static void damageSegment(StoreFixture fixture, Damage damage) {
        String path = fixture.listFiles(".segment").getFirst();
        if (damage == Damage.MISSING_SEGMENT) {
            fixture.disk.deleteTree(path);
            return;
        }
        fixture.disk.flipBit(path, 8L * BatchHeader.SIZE_BYTES);
        if (damage == Damage.TWO_BITS) {
            fixture.disk.flipBit(path, 8L * BatchHeader.SIZE_BYTES + 1);
        }
    }
}
