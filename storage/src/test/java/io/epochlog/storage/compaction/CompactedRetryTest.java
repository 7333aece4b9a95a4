package io.epochlog.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.KeyedLog;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.api.SnapshotCopy;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.GapEvidence;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RetryEvidence;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** P4: a compacted log, and every copy of it, answers a producer as the original log would. All timestamps are equal. */
final class CompactedRetryTest {
    private static final BatchMatch CONFLICT = new BatchMatch.Conflict(false);
    private static final BatchMatch ABSENT = new BatchMatch.Absent(false);

    private final StoreFixture fixture = StoreFixture.startStore(1);
    private final KeyedLog log = new KeyedLog(fixture);
    private Compression compression = Compression.NONE;
    private GapEvidence gapEvidence = GapEvidence.FLAGGED;

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void comparesEachRemovedRecordAfterSeveralPasses(CompressionType type) {
        compression = Compression.of(type).build();
        log.commitBatch(createBatch(0, 0, "a", "b", "c"));
        for (String record : new String[] {"d=2", "a=2", "c=2", "b=2"}) {
            log.commitRecords(record);
            log.compactLog();
            assertMatch(createBatch(0, 0, "a", "b", "c"), new BatchMatch.Stored(0, 3));
            assertMatch(createBatch(0, 1, "b", "c"), new BatchMatch.Stored(1, 3));
            assertMatch(createBatch(0, 1, "x", "y"), new BatchMatch.Absent(true));
            assertMatch(createBatch(1, 0, "c", "x"), CONFLICT);
            assertMatch(createBatch(1, 0, "x", "y"), ABSENT);
        }
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void consumerReceivesNoDigests(CompressionType type) {
        compression = Compression.of(type).build();
        log.commitBatch(createBatch(0, 0, "a", "b"));
        log.commitBatch(createBatch(0, 2, "a"));
        log.commitBatch(createBatch(0, 3, "a"));
        log.compactLog();
        ReadResult result =
                fixture.awaitResult(callback -> log.getLog().getCompaction().readRecords(0, 4, 1 << 20, callback));
        MemoryRecords records = MemoryRecords.readableRecords(result.getBatchesOrEmpty());
        assertThat(records.batches())
                .allMatch(RecordBatch::isValid)
                .element(1)
                .returns(BatchHeader.SIZE_BYTES, RecordBatch::sizeInBytes);
        assertThat(records.records())
                .extracting(record -> Utils.utf8(record.key()))
                .containsExactly("b", "a");
    }

    @Test
    void recognizesLastBatchOfEarlierLeaderEpoch() {
        commitSupersededBatches(0, 10);
        log.getLog().startEpoch(2);
        commitSupersededBatches(10, 50);
        assertMatch(createBatch(0, 5, "5"), new BatchMatch.Stored(10, 11));
        assertMatch(createBatch(1, 0, "5"), CONFLICT);
        assertMatch(createBatch(1, 0, "new"), ABSENT);
    }

    @Test
    void refusesRenumberedBatchWhoseLeaderEpochLeftNoHeader() {
        for (int sequence = 0; sequence < 40; sequence++) {
            log.getLog().startEpoch(sequence + 1);
            commitSupersededBatches(sequence, sequence + 1);
        }
        assertThat(countProducerBatches()).isEqualTo(33);
        assertMatch(createBatch(1, 0, "3"), CONFLICT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void distinguishesSkippedSequencesFromRemovedOnes(boolean skipped) {
        commitSupersededBatches(0, skipped ? 5 : 6);
        ByteBuffer successor = createBatch(0, 6, "7");
        if (skipped) {
            RetryEvidence.markSequenceGap(successor);
        }
        log.commitBatch(successor);
        commitSupersededBatches(7, 40);
        assertMatch(createBatch(1, 0, "new"), skipped ? CONFLICT : ABSENT);
    }

    /** A leader before 0.4.0 skipped sequence 5, and set no flag. */
    @Test
    void refusesRenumberedBatchAfterUnflaggedGap() {
        gapEvidence = GapEvidence.NONE;
        commitSupersededBatches(0, 5);
        commitSupersededBatches(6, 40);
        assertMatch(createBatch(1, 0, "5"), CONFLICT);

        SimpleRecord newerRecord = new SimpleRecord(5_001, Utils.utf8("new"), Utils.utf8("1"));
        assertMatch(
                MemoryRecords.withIdempotentRecords(compression, 7, (short) 1, 0, newerRecord)
                        .buffer(),
                ABSENT);
    }

    @Test
    void idleProducerKeepsBoundedNumberOfHeaders() {
        IntStream.range(0, 40).forEach(sequence -> log.commitBatch(createBatch(0, sequence, "k" + sequence)));
        log.compactLog();
        IntStream.range(0, 40).forEach(sequence -> log.commitRecords("k" + sequence + "=2"));
        log.compactLog();
        assertThat(countProducerBatches()).isEqualTo(17);
        assertMatch(createBatch(0, 39, "k39"), new BatchMatch.Stored(39, 40));
    }

    /** A producer that has ended sends the same as one whose retry is still to come. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void headersOfShortLivedProducersExpire() {
        for (long producerId = 0; producerId < 20; producerId++) {
            log.commitBatch(MemoryRecords.withIdempotentRecords(
                            Compression.NONE, producerId, (short) 0, 0, log.parseRecords("a=1"))
                    .buffer());
        }
        log.compactLog();
        fixture.simulation.runForMs(TimeUnit.DAYS.toMillis(2));
        log.commitRecords("a=2");
        log.compactLog();

        assertThat(countProducerBatches()).isEqualTo(0);
    }

    @Test
    void largeBatchKeepsOneDigest() {
        compression = Compression.zstd().build();
        String[] keys = new String[10_001];
        Arrays.fill(keys, "a");
        log.commitBatch(createBatch(0, 0, keys));
        log.commitRecords("a=2");
        log.compactLog();
        assertThat(log.getLog().getSizeBytes()).isLessThan(200);
        assertMatch(createBatch(0, 0, keys), new BatchMatch.Stored(0, keys.length));
        assertMatch(createBatch(0, 0, "x"), new BatchMatch.Absent(true));
        assertMatch(createBatch(1, 0, "a"), CONFLICT);
    }

    /** A follower caches the compacted batches that it copies, and its index of them outlives their deletion. */
    @Test
    void cachedCopyHasOriginalTimestampBound() {
        log.commitBatch(createBatch(0, 0, "a"));
        log.commitRecords("a=2");
        log.compactLog();
        KeyedLog copy = copyLog();
        assertThat(copy.fixture()
                        .<TimestampLookup>awaitResult(callback -> copy.getLog()
                                .findOffsetByTimestamp(TimestampLookup.MAX_TIMESTAMP, Long.MAX_VALUE, callback)))
                .isEqualTo(new TimestampLookup.Found(1, 1, 1));
        assertThat(copy.fixture()
                        .<TimestampLookup>awaitResult(
                                callback -> copy.getLog().findOffsetByTimestamp(0, Long.MAX_VALUE, callback)))
                .isEqualTo(new TimestampLookup.Found(1, 1, 1));
        copy.getLog().advanceLogStart(2);
        LogSnapshot snapshot = copy.fixture()
                .<SnapshotCopy>awaitResult(callback ->
                        copy.fixture().store.getRepairSource().readSnapshot(StoreFixture.PARTITION, 2, callback))
                .snapshot();
        assertThat(snapshot.droppedTimestamps().maxMs()).isEqualTo(5_000);
    }

    /** Each batch has its sequence as its key, and is followed by a record that supersedes it. */
    private void commitSupersededBatches(int firstSequence, int endSequence) {
        for (int sequence = firstSequence; sequence < endSequence; sequence++) {
            log.commitBatch(createBatch(0, sequence, String.valueOf(sequence)));
            log.commitRecords(sequence + "=2");
        }
        log.compactLog();
    }

    private long countProducerBatches() {
        return fixture.readLog(log.getLog()).stream()
                .filter(batch -> BatchHeader.getProducerId(batch, 0) != BatchHeader.NO_PRODUCER_ID)
                .count();
    }

    private KeyedLog copyLog() {
        KeyedLog copy = new KeyedLog(StoreFixture.startStore(2));
        copy.getLog().getCompaction().setState(log.getState());
        for (ByteBuffer stored : fixture.readLog(log.getLog())) {
            if (BatchHeader.getLeaderEpoch(stored, 0)
                    > copy.getLog().getEndPosition().epoch()) {
                copy.getLog().startEpoch(BatchHeader.getLeaderEpoch(stored, 0));
            }
            copy.commitBatch(stored);
        }
        return copy;
    }

    private void assertMatch(ByteBuffer batch, BatchMatch expected) {
        assertThat(matchBatch(log, batch)).as("match of the compacted log").isEqualTo(expected);
        KeyedLog copy = copyLog();
        assertThat(matchBatch(copy, batch)).as("match of a cached copy").isEqualTo(expected);
        copy.fixture().forceCheckpoint();
        copy.fixture().restartAfterPowerLoss();
        assertThat(matchBatch(copy, batch)).as("match of a restarted copy").isEqualTo(expected);
    }

    private BatchMatch matchBatch(KeyedLog replica, ByteBuffer batch) {
        return replica.fixture()
                .awaitResult(
                        callback -> replica.getLog().matchBatch(batch, RetryBehavior.UNKNOWN, gapEvidence, callback));
    }

    private ByteBuffer createBatch(int producerEpoch, int firstSequence, String... keys) {
        SimpleRecord[] records = Arrays.stream(keys)
                .map(key -> new SimpleRecord(5_000, Utils.utf8(key), Utils.utf8("1")))
                .toArray(SimpleRecord[]::new);
        return MemoryRecords.withIdempotentRecords(compression, 7, (short) producerEpoch, firstSequence, records)
                .buffer();
    }
}
