package io.epochlog.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.KeyedLog;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.GapEvidence;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.quarantine.QuarantineReader;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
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

/** What the passes of one store keep. */
final class CompactionTest {
    private final StoreFixture fixture = StoreFixture.startStore(1);
    private final KeyedLog log = new KeyedLog(fixture);

    @Test
    void removesOnlyRecordsThatAreSupersededBelowThePoint() {
        log.commitRecords("a=1", "b=1", "=keyless", "a=2", "b", "c=1", "c=2");
        log.raisePoint(6);
        log.awaitPasses();
        assertThat(log.readRecords()).containsExactly("2:=keyless", "3:a=2", "4:b", "5:c=1", "6:c=2");
        log.expireTombstones();
        fixture.restartAfterPowerLoss();
        assertThat(log.readRecords()).containsExactly("2:=keyless", "3:a=2", "5:c=1", "6:c=2");
    }

    /** T20. */
    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void keepsOffsetsTimestampsAndCodecOfPartialBatch(CompressionType type) {
        log.commitBatch(MemoryRecords.withRecords(
                        Compression.of(type).build(), log.parseRecords("a=1", "b=1", "c=1", "d=1", "e=1"))
                .buffer());
        log.commitRecords("a=2", "e=2");
        log.compactLog();
        log.commitRecords("c=2");
        log.compactLog();
        assertThat(log.readRecords()).containsExactly("1:b=1", "3:d=1", "5:a=2", "6:e=2", "7:c=2");
        RecordBatch batch = MemoryRecords.readableRecords(
                        fixture.readLog(log.getLog()).getFirst())
                .batches()
                .iterator()
                .next();
        assertThat(batch.compressionType()).isEqualTo(type);
        assertThat(List.of(batch.baseOffset(), batch.lastOffset(), batch.maxTimestamp()))
                .containsExactly(0L, 4L, 3L);
        batch.forEach(record -> assertThat(record.timestamp()).isEqualTo(record.offset()));
        assertThat(fixture.<TimestampLookup>awaitResult(
                        callback -> log.getLog().findOffsetByTimestamp(2, Long.MAX_VALUE, callback)))
                .isEqualTo(new TimestampLookup.Found(3, 3, 1));
        assertThat(BatchHeader.getBaseOffset(readAsConsumer(3), 0)).isZero();
        assertThat(BatchHeader.getBaseOffset(readAsConsumer(4), 0)).isEqualTo(5);
    }

    /** T20. */
    @Test
    void consumerSkipsFillersAndReachesTheLogEndThroughRecord() {
        log.commitRecords("a=1", "a=2");
        log.getLog().startEpoch(2);
        log.commitRecords("a=3", "a=4", "b=1", "b");
        log.compactLog();
        log.expireTombstones();
        assertThat(fixture.readLog(log.getLog()))
                .extracting(batch -> BatchHeader.getBaseOffset(batch, 0))
                .containsExactly(0L, 2L, 3L, 4L, 5L);
        assertThat(BatchHeader.getBaseOffset(readAsConsumer(0), 0)).isEqualTo(3);
        assertThat(BatchHeader.getBaseOffset(readAsConsumer(4), 0)).isEqualTo(5);
        assertThat(log.readRecords()).containsExactly("3:a=4", "5:b");
        log.commitRecords("c=1");
        log.compactLog();
        log.expireTombstones();
        assertThat(log.readRecords()).containsExactly("3:a=4", "6:c=1");
    }

    @Test
    void comparesWholeKeysHoweverTheCodecDividesThem() {
        String prefix = "k".repeat(RecordCursor.BUFFER_BYTES + 10);
        log.commitRecords(prefix + "a=1", prefix + "b=1");
        log.commitBatch(MemoryRecords.withRecords(Compression.gzip().build(), log.parseRecords(prefix + "a=2"))
                .buffer());
        log.compactLog();
        assertThat(log.readRecords()).containsExactly("1:" + prefix + "b=1", "2:" + prefix + "a=2");
    }

    /** T19. */
    @Test
    void copyOfCompactedLogAppendsNoRetry() {
        List<ByteBuffer> sent = new ArrayList<>();
        for (int sequence = 0; sequence < 40; sequence++) {
            sent.add(MemoryRecords.withIdempotentRecords(
                            Compression.NONE, 7, (short) 0, sequence, log.parseRecords("a=" + sequence))
                    .buffer());
            log.commitBatch(sent.getLast());
            if (sequence % 3 == 0) {
                log.compactLog();
            }
        }
        log.commitRecords("a=last");
        log.compactLog();
        List<ByteBuffer> batches = fixture.readLog(log.getLog());
        assertThat(batches)
                .extracting(batch -> BatchHeader.getFirstSequence(batch, 0))
                .hasSize(19)
                .startsWith(0, -1, 24)
                .endsWith(39, -1);
        KeyedLog copy = new KeyedLog(StoreFixture.startStore(2));
        batches.forEach(copy::commitBatch);
        for (KeyedLog replica : List.of(log, copy)) {
            assertThat(replica.fixture().checkSequence(replica.getLog(), 7, 0, 40, 1))
                    .isEqualTo(new SequenceCheck.Next());
            assertThat(replica.fixture()
                            .<BatchMatch>awaitResult(callback -> replica.getLog()
                                    .matchBatch(sent.get(24), RetryBehavior.UNKNOWN, GapEvidence.FLAGGED, callback)))
                    .isEqualTo(new BatchMatch.Stored(24, 25));
            assertThat(replica.fixture()
                            .<BatchMatch>awaitResult(callback -> replica.getLog()
                                    .matchBatch(sent.get(23), RetryBehavior.UNKNOWN, GapEvidence.FLAGGED, callback)))
                    .isEqualTo(new BatchMatch.Conflict(false));
        }
    }

    /** P4: only the original timestamps show that the batch may be a copy. */
    @ParameterizedTest
    @ValueSource(strings = {"cached", "stored", "dropped"})
    void copyOfCompactedLogSuspectsRenumberedBatchBelowLogStart(String location) {
        SimpleRecord record = new SimpleRecord(1_000, Utils.utf8("a"), new byte[1]);
        log.commitBatch(MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, record)
                .buffer());
        log.commitRecords("a=2");
        log.compactLog();
        KeyedLog copy = new KeyedLog(StoreFixture.startStore(2));
        fixture.readLog(log.getLog()).forEach(copy::commitBatch);
        copy.getLog().getCompaction().setState(log.getState());
        copy.getLog().advanceLogStart(location.equals("dropped") ? 2 : 1);
        if (!location.equals("cached")) {
            copy.fixture().evictCache();
        }
        ByteBuffer renumbered = MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 1, 0, record)
                .buffer();
        assertThat(copy.fixture()
                        .<BatchMatch>awaitResult(callback -> copy.getLog()
                                .matchBatch(renumbered, RetryBehavior.UNKNOWN, GapEvidence.FLAGGED, callback)))
                .isEqualTo(new BatchMatch.Conflict(false));
    }

    /** T21. */
    @Test
    void appliesOnlyCommittedTransactionsAndKeepsMarkersUntilTheHorizon() {
        log.commitRecords("a=1", "b=1");
        commitTransactionalBatch(0, "a");
        log.commitBatch(TransactionBatches.createMarker(7, 0, false, 0));
        commitTransactionalBatch(1, "b");
        log.raisePoint(5);
        fixture.simulation.runForMs(5_000);
        assertThat(log.getState().cleanedOffset())
                .as("cleanedOffset with an open transaction")
                .isZero();
        log.commitBatch(TransactionBatches.createMarker(7, 0, true, 0));
        commitTransactionalBatch(2, "b=2");
        log.commitBatch(TransactionBatches.createMarker(7, 0, false, 0));
        log.compactLog();
        assertThat(log.readRecords()).containsExactly("0:a=1", "3:marker", "4:b", "5:marker", "7:marker");
        assertThat(TransactionBatches.isTransactional(readAsConsumer(4), 0)).isFalse();
        log.expireTombstones();
        assertThat(log.readRecords()).containsExactly("0:a=1", "7:marker");
    }

    @Test
    void sizeAndFileCountDependOnlyOnLiveKeys() {
        int keyCount = 3 * fixture.settings.maxCompactionKeys();
        for (int round = 0; round < 20; round++) {
            log.commitRecords(
                    IntStream.range(0, keyCount).mapToObj(key -> key + "=v").toArray(String[]::new));
            log.compactLog();
        }
        fixture.forceCheckpoint();
        assertThat(log.readRecords()).hasSize(keyCount);
        assertThat(fixture.getCount("compaction_passes")).isGreaterThanOrEqualTo(60);
        long sizeBytes = fixture.readLog(log.getLog()).stream()
                .mapToLong(ByteBuffer::limit)
                .sum();
        assertThat(log.getLog().getSizeBytes()).isEqualTo(sizeBytes).isLessThan(keyCount * 80L);
        assertThat(fixture.listFiles(".segment")).hasSizeLessThan(4);
    }

    @Test
    void passLeavesTheDiskReserveFree() {
        for (int key = 0; key < 40; key++) {
            log.commitRecords(key + "=" + "v".repeat(900), "a=1");
        }
        fixture.forceCheckpoint();
        long reserveBytes = limitFreeSpace(4_096);
        log.raisePoint(80);
        long endMs = fixture.simulation.getNowMs() + 5_000;
        fixture.waitUntil(() -> fixture.disk.getUsableBytes() < reserveBytes || fixture.simulation.getNowMs() >= endMs);
        assertThat(fixture.disk.getUsableBytes()).isGreaterThanOrEqualTo(reserveBytes);
        assertThat(log.readRecords()).hasSize(80);
        fixture.disk.setCapacityBytes(Long.MAX_VALUE);
        log.awaitPasses();
        assertThat(log.readRecords()).hasSize(41);
    }

    @Test
    void passNeedsSpaceOnlyForWhatItKeeps() {
        log.commitRecords(Collections.nCopies(200, "a=" + "v".repeat(900)).toArray(String[]::new));
        fixture.forceCheckpoint();
        limitFreeSpace(16_000);
        log.compactLog();
        assertThat(log.readRecords()).hasSize(1);
    }

    /** Leaves {@code excessBytes} free above the reserve, and returns the reserve. */
    private long limitFreeSpace(long excessBytes) {
        long reserveBytes = fixture.settings.diskReserveBytes();
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + reserveBytes + excessBytes);
        return reserveBytes;
    }

    @Test
    void quarantinedPartialBatchIsReadable() throws IOException {
        log.commitBatch(
                MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, log.parseRecords("a=1", "a=2"))
                        .buffer());
        log.compactLog();
        List<ByteBuffer> batches = fixture.readLog(log.getLog());
        fixture.awaitCompletion(done -> log.getLog().truncate(new LogPosition(1, 0), true, done));
        assertThat(QuarantineReader.readAllBatches(
                        fixture.disk, fixture.listFiles(".batches").getFirst()))
                .hasSize(1)
                .isEqualTo(batches);
    }

    @Test
    void freesFileOfSliceWithoutSupersededRecords() {
        String value = "v".repeat(900);
        log.commitRecords("a=" + value, "a=" + value, "b=" + value);
        fixture.forceCheckpoint();
        List<String> originalPaths = fixture.listFiles(".segment");
        log.raisePoint(2);
        log.awaitPasses();
        log.compactLog();
        fixture.forceCheckpoint();
        assertThat(fixture.listFiles(".segment")).doesNotContainAnyElementsOf(originalPaths);
    }

    @Test
    void deletedKeyStaysDeletedAfterWalIsReplayedWithoutManifest() throws IOException {
        log.commitRecords("a=1", "a", "b=1");
        log.compactLog();
        fixture.awaitDurable();
        fixture.node.kill();
        for (String path : fixture.disk.listFiles("manifest")) {
            fixture.disk.delete(path);
        }

        fixture.openStore();
        log.awaitPasses();
        log.expireTombstones();

        assertThat(log.readRecords()).containsExactly("2:b=1");
    }

    @Test
    void passIsRepeatedIfTheManifestIsOlderThanTheWal() {
        log.commitRecords("a=1", "a", "b=1");
        fixture.forceCheckpoint();
        SimulatedDisk.Snapshot beforePass = fixture.disk.captureSnapshot();
        log.compactLog();
        SimulatedDisk.Snapshot afterPass = fixture.disk.captureSnapshot();
        fixture.node.losePower();
        fixture.disk.restoreSnapshot(beforePass.replaceFiles(afterPass, path -> path.endsWith(".wal")));
        fixture.openStore();
        log.awaitPasses();
        assertThat(log.readRecords()).containsExactly("1:a", "2:b=1");
    }

    /** A follower whose records are all deleted adopts the state of its new leader, which can lack the point. */
    @Test
    void passIsCanceledIfThePointDecreases() {
        log.commitRecords("a=1", "a=2");
        fixture.forceCheckpoint();
        log.getLog().advanceLogStart(2);
        fixture.node.stallLoops("storage-producers", 1_000);
        log.raisePoint(2);
        fixture.simulation.runForMs(500);
        assertThat(log.getState().isPassDue()).isTrue();

        log.getLog().getCompaction().setState(CompactionState.NONE);
        fixture.simulation.runForMs(1_000);

        assertThat(log.getState()).isEqualTo(CompactionState.NONE);
        log.commitRecords("b=1", "b=2");
        log.compactLog();
        assertThat(log.readRecords()).containsExactly("3:b=2");
    }

    @Test
    void survivesCrashAtEveryFileOperation() {
        int operationCount = 0;
        while (compactWithCrash(operationCount)) {
            operationCount++;
        }
        assertThat(operationCount).isGreaterThan(100);
    }

    /** Returns whether the crash happened before the passes ended. */
    private static boolean compactWithCrash(int operationCount) {
        StoreFixture store = StoreFixture.startStore(3);
        KeyedLog keyed = new KeyedLog(store);
        Random random = new Random(3);
        Map<String, String> expected = new LinkedHashMap<>();
        for (int offset = 0; offset < 90; offset++) {
            String key = "k" + random.nextInt(50);
            String record = random.nextInt(5) == 0 ? key : key + "=" + "v".repeat(400);
            keyed.commitRecords(record);
            applyRecord(expected, offset + ":" + record);
        }
        store.forceCheckpoint();
        store.disk.crashAfterOperations(operationCount);
        try {
            keyed.compactLog();
            keyed.expireTombstones();
            return false;
        } catch (StoreFixture.ProcessStoppedException e) {
            store.restartAfterPowerLoss();
        }
        Map<String, String> table = new LinkedHashMap<>();
        keyed.readRecords().forEach(record -> applyRecord(table, record));
        assertThat(table).as("table after operationCount=%d", operationCount).isEqualTo(expected);
        keyed.compactLog();
        keyed.expireTombstones();
        store.forceCheckpoint();
        assertThat(keyed.readRecords()).containsExactlyElementsOf(expected.values());
        assertThat(store.getCount("damage_detections")).isZero();
        assertThat(store.listFiles(".segment"))
                .hasSameElementsAs(
                        store
                                .loadDirectory()
                                .getState()
                                .findLog(StoreFixture.PARTITION)
                                .getStoredLog()
                                .segments()
                                .stream()
                                .map(segment -> segment.getPath(StoreFixture.PARTITION))
                                .toList());
        return true;
    }

    private static void applyRecord(Map<String, String> table, String record) {
        String key = record.split("[:=]", -1)[1];
        table.remove(key);
        if (record.contains("=")) {
            table.put(key, record);
        }
    }

    private void commitTransactionalBatch(int sequence, String record) {
        log.commitBatch(MemoryRecords.withTransactionalRecords(
                        Compression.NONE, 7, (short) 0, sequence, log.parseRecords(record))
                .buffer());
    }

    private ByteBuffer readAsConsumer(long offset) {
        return fixture.<ReadResult>awaitResult(callback -> log.getLog()
                        .getCompaction()
                        .readRecords(offset, log.getLog().getHighWatermark(), 1, callback))
                .getBatchesOrEmpty()
                .slice();
    }
}
