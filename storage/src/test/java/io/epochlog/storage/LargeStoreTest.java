package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.testkit.AccessCounts;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker with 30 days of data, 130 TB in 1,333 logs, does the same work as one with a day's. */
@Tag("long")
class LargeStoreTest {
    private static final int LOG_COUNT = 1_333;
    private static final long MIB = 1 << 20;
    private static final long END_TIME_MS = 1_800_000_000_000L;
    private static final int REAL_BYTES = 30_000_000;

    private StoreFixture fixture;
    private AccessCounts counts;

    private record StartUpCost(long heapBytes, long openCount, long listingCount) {}

    private record CheckpointCost(long operationCount, long listingCount, long writtenBytes, long allocatedBytes) {}

    private record Costs(long segmentCount, StartUpCost startUp, CheckpointCost checkpoint) {}

    @ParameterizedTest
    @ValueSource(ints = {1_000, 40_000})
    void costsDoNotGrowWithTheData(int batchBytes) throws IOException {
        Costs day = measureCosts(1, batchBytes, LOG_COUNT);
        Costs month = measureCosts(30, batchBytes, LOG_COUNT);

        assertThat(month.segmentCount()).isGreaterThan(120_000);
        assertThat(month.startUp().heapBytes() - day.startUp().heapBytes()).isBetween(MIB, 64 * MIB);
        assertThat(month.startUp().openCount())
                .isEqualTo(day.startUp().openCount())
                .isLessThan(50);
        assertThat(month.startUp().listingCount())
                .isEqualTo(day.startUp().listingCount())
                .isLessThan(10);
        assertEqualWork(month.checkpoint(), day.checkpoint());
    }

    /** With all segments in one log, copying or encoding its list would dominate the checkpoint's allocation. */
    @Test
    void checkpointDoesNotCopyTheSegmentsOfALongLog() throws IOException {
        Costs day = measureCosts(1, 1_000, 1);
        assertEqualWork(measureCosts(30, 1_000, 1).checkpoint(), day.checkpoint());
    }

    /** A large batch is found by the third read, which returns its header, and takes a fourth from its extent. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, 40_000})
    void lookupTakesThreeReads(int batchBytes) throws IOException {
        // Small chunks give the index of a few megabytes several pages.
        createDirectory(30, batchBytes, 10, 32 * 1024);
        fixture.openStore();
        PartitionLog log = fixture.getLog();
        long firstOffset = log.getLogEndOffset();
        List<ByteBuffer> batches = new ArrayList<>();
        for (int index = 0; index < REAL_BYTES / batchBytes; index++) {
            batches.add(TestBatches.createBatch(
                    firstOffset + index,
                    1,
                    new TestBatches.Sequence(1, 0, index),
                    batchBytes,
                    Compression.NONE,
                    END_TIME_MS + 1 + index));
            log.append(batches.getLast(), END_TIME_MS);
            // Separates the batches in the WAL, so that each in an extent needs its own read.
            TestBatches.appendBatch(
                    fixture.observeLog(StoreFixture.createPartitionId(1)), TestBatches.Sequence.NONE, 1, batchBytes);
        }
        log.advanceHighWatermark(log.getLogEndOffset());
        fixture.forceCheckpoint();
        assertThat(fixture.listFiles(".summary")).anyMatch(path -> path.contains(StoreFixture.PARTITION + "/"));

        Set<Long> readCounts = new TreeSet<>();
        for (int step = 0; step <= 4; step++) {
            int index = (batches.size() - 1) * step / 4;
            restartWithColdCaches();
            ReadResult result = fixture.awaitResult(callback -> fixture.getLog()
                    .read(firstOffset + index, firstOffset + batches.size(), 1, ReadPriority.CONSUMER, callback));
            assertThat(result.getBatchesOrEmpty()).isEqualTo(batches.get(index));
            readCounts.add(counts.getReadCount());

            restartWithColdCaches();
            TimestampLookup lookup = fixture.awaitResult(callback ->
                    fixture.getLog().findOffsetByTimestamp(END_TIME_MS + 1 + index, Long.MAX_VALUE, callback));
            assertThat(lookup).isEqualTo(new TimestampLookup.Found(firstOffset + index, END_TIME_MS + 1 + index, 1));
            readCounts.add(counts.getReadCount());
        }
        assertThat(Collections.max(readCounts))
                .isEqualTo(batchBytes < AdoptionSettings.DEFAULTS.minBatchBytes() ? 3 : 4);
    }

    private static void assertEqualWork(CheckpointCost month, CheckpointCost day) {
        assertThat(month.operationCount()).isEqualTo(day.operationCount());
        assertThat(month.listingCount()).isZero();
        // Larger offsets take more bytes as varints.
        assertThat(month.writtenBytes()).isLessThan(day.writtenBytes() * 102 / 100);
        assertThat(month.allocatedBytes()).isLessThan(day.allocatedBytes() * 110 / 100 + 100_000);
    }

    private Costs measureCosts(int dayCount, int batchBytes, int logCount) throws IOException {
        createDirectory(dayCount, batchBytes, logCount, StorageSettings.DEFAULTS.chunkBytes());
        long initialHeapBytes = measureHeapBytes();
        counts.resetCounts();
        fixture.openStore();
        StartUpCost startUp =
                new StartUpCost(measureHeapBytes() - initialHeapBytes, counts.getOpenCount(), counts.getListingCount());
        List<LogImage> images = fixture.loadDirectory().getCheckpoint().logs();

        // The first checkpoint of a process writes a snapshot and searches for orphans. The second makes the simulated
        // disk
        // grow its arrays for the manifest.
        for (int count = 0; count < 2; count++) {
            appendToLogs(images);
            fixture.forceCheckpoint();
        }
        appendToLogs(images);
        counts.resetCounts();
        long operationCount = fixture.disk.getOperationCount();
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
        fixture.forceCheckpoint();
        CheckpointCost checkpoint = new CheckpointCost(
                fixture.disk.getOperationCount() - operationCount,
                counts.getListingCount(),
                counts.getWrittenBytes(),
                threads.getCurrentThreadAllocatedBytes() - allocatedBytes);
        return new Costs(
                images.stream()
                        .mapToLong(image -> image.storedLog().segments().size())
                        .sum(),
                startUp,
                checkpoint);
    }

    private void appendToLogs(List<LogImage> images) {
        images.stream()
                .limit(100)
                .forEach(image -> TestBatches.appendBatch(
                        fixture.store.getOrCreateLog(image.partitionId()), TestBatches.Sequence.NONE, 1, 1_000));
        fixture.awaitDurable();
    }

    private void createDirectory(int dayCount, int batchBytes, int logCount, int chunkBytes) throws IOException {
        fixture = new StoreFixture(
                1, StorageSettings.DEFAULTS.withSegmentSizes(StorageSettings.DEFAULTS.segmentBytes(), chunkBytes));
        counts = fixture.disk.getAccessCounts();
        fixture.openStore();
        for (int index = 0; index < logCount; index++) {
            fixture.store.getOrCreateLog(StoreFixture.createPartitionId(index)).startEpoch(1);
        }
        fixture.awaitDurable();
        fixture.node.kill();
        new SyntheticLogs(dayCount, batchBytes, END_TIME_MS, SyntheticLogs.Layout.WITHOUT_INDEXES)
                .fillDirectories(List.of(fixture.disk));
    }

    private void restartWithColdCaches() {
        fixture.node.kill();
        fixture.openStore();
        counts.resetCounts();
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
