package io.epochlog.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.checkpoint.RangeReplacer;
import io.epochlog.storage.checkpoint.SegmentPolicy;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.RetentionMark;
import io.epochlog.storage.common.Search;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.log.StoreLoader;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Segments in format 2: append times, the two levels of the index, sizes and preallocation. */
class SegmentFormatTest {
    private static final long HOUR_MS = 3_600_000;
    private static final int MIB = 1 << 20;

    private final List<ByteBuffer> batches = new ArrayList<>();
    private StoreFixture fixture;

    @Test
    void chunkKeepsEveryAppendTimeAndRetentionStopsInsideIt() {
        openStore(StorageSettings.DEFAULTS);
        for (long timeMs : new long[] {100, 100, 200, HOUR_MS, 2 * HOUR_MS, 2 * HOUR_MS}) {
            appendBatch(10, timeMs);
        }
        fixture.getLog().advanceHighWatermark(6);
        fixture.evictCache();

        assertThat(((ReadResult.Batches) readBatches(1, 5)).appendTimes())
                .containsExactly(
                        new AppendTime(2, 100),
                        new AppendTime(3, 200),
                        new AppendTime(4, HOUR_MS),
                        new AppendTime(5, 2 * HOUR_MS));
        assertThat(fixture.getLog().findRetentionOffset(2 * HOUR_MS, HOUR_MS, -1))
                .isEqualTo(4);
    }

    @Test
    void retentionStopsInsideAFullSegmentThatSpansDays() {
        openStore(StorageSettings.TINY);
        for (int day = 0; day < 5; day++) {
            appendBatch(700, day * 24 * HOUR_MS);
        }
        fixture.getLog().advanceHighWatermark(5);
        fixture.evictCache();

        assertThat(fixture.getLog().findRetentionOffset(25 * HOUR_MS, HOUR_MS, -1))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {".index", ".summary"})
    void lostOrDamagedIndexFileIsRebuiltExactly(String suffix) throws IOException {
        writeSegmentWithManyPages();
        String path = fixture.listFiles(suffix).getFirst();
        ByteBuffer expected = fixture.disk.readFile(path);

        for (int position = -37; position < expected.limit(); position += 37) {
            fixture.node.kill();
            if (position < 0) {
                fixture.disk.delete(path);
            } else {
                fixture.disk.flipBit(path, position * 8L);
            }
            fixture.openStore();

            assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
            assertThat(fixture.disk.readFile(path)).isEqualTo(expected);
        }
        assertThat(fixture.getCount("damage_detections")).isZero();
    }

    @Test
    void damagedChunkWithoutAnIndexLeavesTheOtherChunksReadable() throws IOException {
        writeSegmentWithManyPages();
        fixture.node.kill();
        fixture.disk.delete(fixture.listFiles(".index").getFirst());
        fixture.disk.delete(fixture.listFiles(".summary").getFirst());
        // The length field, without which a scan cannot skip the chunk.
        fixture.disk.flipBit(fixture.listFiles(".segment").getFirst(), (20L * Disk.BLOCK_SIZE + 13) * 8);
        fixture.openStore();

        for (int offset = 0; offset < batches.size(); offset++) {
            ReadResult result = readBatches(offset, offset + 1);
            if (offset == 20) {
                assertThat(result).isEqualTo(ReadResult.Failure.DAMAGED);
            } else {
                assertThat(result.getBatchesOrEmpty()).isEqualTo(batches.get(offset));
            }
        }
    }

    @Test
    void timestampLookupFindsRecordsOnBothSidesOfASliceBoundaryInsideAChunk() throws IOException {
        openStore(StorageSettings.DEFAULTS);
        for (int offset = 0; offset < 4; offset++) {
            fixture.getLog()
                    .append(
                            TestBatches.createBatch(offset, 1, TestBatches.Sequence.NONE, 10, Compression.NONE, offset),
                            0);
        }
        fixture.getLog().advanceHighWatermark(4);
        fixture.forceCheckpoint();
        fixture.node.kill();
        StoreLoader loader = fixture.loadDirectory();
        LogImage image = loader.getCheckpoint().logs().getFirst();
        StoredLog split = new RangeReplacer((_, _) -> List.of(), _ -> {}).splitAt(image.storedLog(), 2);
        loader.createCheckpointWriter()
                .writeCheckpoint(
                        loader.getCheckpoint().withLogs(List.of(image.withContent(image.history(), split)), List.of()));
        fixture.openStore();

        for (long offset : new long[] {0, 1, 2, 3}) {
            TimestampLookup lookup = fixture.awaitResult(
                    callback -> fixture.getLog().findOffsetByTimestamp(offset, Long.MAX_VALUE, callback));
            assertThat(lookup).isEqualTo(new TimestampLookup.Found(offset, offset, 1));
        }
    }

    @Test
    void missingSegmentIsReportedSoonAfterStartUpWithoutARead() throws IOException {
        fixture = StoreFixture.startStore(1);
        fixture.appendEpoch(1, 12, 700);
        fixture.forceCheckpoint();
        fixture.node.kill();
        fixture.disk.delete(fixture.listFiles(".segment").get(1));

        fixture.openStore();
        fixture.simulation.runForMs(2 * fixture.settings.checkpointDelayMs());

        assertThat(fixture.getCount("damage_detections")).isEqualTo(1);
    }

    @Test
    void steadyLogPreallocatesUntilItsSegmentIsSealed() {
        openStore(StorageSettings.DEFAULTS);
        Set<Long> fileSizes = new TreeSet<>();
        for (int flush = 0; flush < 10; flush++) {
            for (int count = 0; count < 100; count++) {
                appendBatch(1_000, 0);
            }
            fixture.forceCheckpoint();
            fileSizes.add(fixture.disk.getFileSize(fixture.listFiles(".segment").getFirst()));
        }
        long flushBytes = Collections.min(fileSizes);
        assertThat(fileSizes).containsExactly(flushBytes, 9 * flushBytes, 17 * flushBytes);

        fixture.awaitCompletion(done -> fixture.getLog().truncate(new LogPosition(1, 999), false, done));
        appendBatch(1_000, 0);
        fixture.forceCheckpoint();

        assertThat(fixture.disk.getFileSize(fixture.listFiles(".segment").getFirst()))
                .isEqualTo(10 * flushBytes);
    }

    @Test
    void segmentSizeFollowsTheRetainedBytes() {
        assertThat(findSegmentMib(FeatureVersion.V2, 100_000, false)).isEqualTo(1024);
        assertThat(findSegmentMib(FeatureVersion.V1, 100_000, false)).isEqualTo(64);
        assertThat(findSegmentMib(FeatureVersion.V2, 2_000, false)).isEqualTo(500);
        assertThat(findSegmentMib(FeatureVersion.V2, 100, false)).isEqualTo(64);
        assertThat(findSegmentMib(FeatureVersion.V2, 100, true)).isEqualTo(25);
        assertThat(findSegmentMib(FeatureVersion.V2, 2, true)).isEqualTo(1);
    }

    /** A segment keeps its whole range of extents, so one that spanned all bursts would keep the other topic's files. */
    @Test
    void topicWithRareBurstsDoesNotKeepTheExtentsBetweenThem() {
        openStore(StorageSettings.TINY
                .withCacheBytes(MIB)
                .withSegmentSizes(64 * MIB, 4096)
                .withAdoption(new AdoptionSettings(5_000, 50)));
        PartitionId burstPartition = new PartitionId(new UUID(3, 4), 0);
        PartitionLog burstLog = fixture.observeLog(burstPartition);
        burstLog.startEpoch(1);
        List<ByteBuffer> burstBatches = new ArrayList<>();
        for (int count = 1; count <= 2_000; count++) {
            appendBatch(10_000, 0);
            if (count % 600 >= 598) {
                burstBatches.add(TestBatches.appendBatch(burstLog, TestBatches.Sequence.NONE, 1, 10_000));
            }
            fixture.awaitDurable();
        }
        fixture.forceCheckpoint();
        assertThat(fixture.listFiles(".extent")).hasSizeGreaterThan(100);

        fixture.store.deleteLog(StoreFixture.PARTITION);
        fixture.forceCheckpoint();

        assertThat(fixture.listFiles(".extent")).hasSizeBetween(1, burstBatches.size());
        fixture.restartAfterPowerLoss();
        assertThat(fixture.readLog(fixture.observeLog(burstPartition))).isEqualTo(burstBatches);
    }

    /** Returns the size at which the last segment of a log with {@code retainedMib} ends. */
    private static int findSegmentMib(int featureVersion, long retainedMib, boolean retentionActive) {
        SegmentPolicy policy = new SegmentPolicy(StorageSettings.DEFAULTS, featureVersion);
        return Search.countPrefix(2_000, sizeMib -> {
            Segment last = new Segment(
                    1,
                    0,
                    10,
                    sizeMib * MIB,
                    IndexCursor.START,
                    0,
                    false,
                    List.of(new RetentionMark(10, retainedMib * MIB, 0)),
                    0,
                    List.of(),
                    policy.createSegment(1, 0, 0).details());
            return policy.canExtendLastSegment(
                    StoredLog.createFrom(LogSnapshot.EMPTY).withSegments(List.of(last), List.of()),
                    retentionActive ? 1 : 0);
        });
    }

    private void writeSegmentWithManyPages() {
        openStore(StorageSettings.TINY.withSegmentSizes(MIB, 1024));
        for (int count = 1; count <= 40; count++) {
            appendBatch(700, count);
            if (count % 10 == 0) {
                fixture.forceCheckpoint();
            }
        }
    }

    private void openStore(StorageSettings settings) {
        fixture = new StoreFixture(1, settings);
        fixture.openStore();
        fixture.getLog().startEpoch(1);
    }

    private void appendBatch(int valueBytes, long appendTimeMs) {
        long offset = fixture.getLog().getLogEndOffset();
        batches.add(TestBatches.createBatch(
                offset, 1, new TestBatches.Sequence(1, 0, (int) offset), valueBytes, Compression.NONE, 0));
        fixture.getLog().append(batches.getLast(), appendTimeMs);
    }

    private ReadResult readBatches(int offset, int endOffset) {
        return fixture.awaitResult(
                callback -> fixture.getLog().read(offset, endOffset, MIB, ReadPriority.CONSUMER, callback));
    }
}
