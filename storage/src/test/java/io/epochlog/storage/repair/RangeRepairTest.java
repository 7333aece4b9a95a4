package io.epochlog.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.ReplicatedStores;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.segment.ChunkSalvage;
import io.epochlog.storage.segment.SegmentChunks;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R14 among stores: every kind of damage is replaced by the right bytes, or stays an error. */
class RangeRepairTest {
    private static final int BATCH_COUNT = 80;
    private static final int LEADER_EPOCH_BIT = 15 * 8;
    private static final int VALUE_BIT = 80 * 8;

    private final ReplicatedStores replicas = ReplicatedStores.createCheckpointed(1, BATCH_COUNT);
    private final StoreFixture first = replicas.getStore(0);

    @Test
    void replacesOnlyTheDamagedChunk() throws IOException {
        List<String> segmentPaths = first.listFiles(".segment");
        long sizeBytes = first.getLog().getSizeBytes();
        List<Long> appendTimes = readAppendTimes();
        replicas.flipBit(0, 12, VALUE_BIT);
        first.node.shiftWallClock(1_000_000);
        assertThat(first.readFrom(first.getLog(), 12)).isEqualTo(ReadResult.Failure.DAMAGED);
        replicas.awaitIntactLog(0);
        assertThat(first.getCount("repaired_bytes")).isBetween(1L, (long) first.settings.chunkBytes());
        assertThat(first.listFiles(".segment")).containsAll(segmentPaths).hasSize(segmentPaths.size() + 1);
        assertIntactWithoutPeers();
        assertThat(first.getLog().getSizeBytes()).isEqualTo(sizeBytes);
        assertThat(readAppendTimes()).isEqualTo(appendTimes);
    }

    @ParameterizedTest(name = "flipsTwoBits={0}")
    @ValueSource(booleans = {false, true})
    void repairsDifferentBatchesOfOneChunkOnAllReplicas(boolean flipsTwoBits) throws IOException {
        for (int byteIndex = 0; byteIndex < replicas.batches.getFirst().limit(); byteIndex++) {
            ReplicatedStores damaged = ReplicatedStores.createCheckpointed(byteIndex, 8);
            Random random = new Random(byteIndex);
            List<Integer> offsets =
                    new ArrayList<>(IntStream.range(0, 8).boxed().toList());
            Collections.shuffle(offsets, random);
            for (int index = 0; index < 3; index++) {
                if (flipsTwoBits) {
                    damaged.flipTwoBits(index, offsets.get(index), byteIndex * 8 + random.nextInt(8));
                } else {
                    damaged.flipBit(index, offsets.get(index), byteIndex * 8 + random.nextInt(8));
                }
            }
            // Two copies suffice.
            damaged.unreachableIndexes.add(2);
            damaged.awaitIntactLogs();
        }
    }

    @Test
    void repairsChunkOfWhichEachBatchHasOneCopy() throws IOException {
        for (int index = 0; index < 3; index++) {
            for (int offset = 0; offset < 9; offset++) {
                if (offset % 3 != index) {
                    replicas.flipBit(index, offset, VALUE_BIT);
                }
            }
        }
        replicas.awaitIntactLogs();
    }

    /** A rebuilt index merges adjacent damaged chunks, and earlier repairs slice the segment. */
    @Test
    void repairsAdjacentChunksWithoutIndexFromTheOnlyCopyOfEachBatch() throws IOException {
        for (int seed = 0; seed < 60; seed++) {
            ReplicatedStores damaged = ReplicatedStores.createCheckpointed(seed, BATCH_COUNT);
            Random random = new Random(seed);
            damaged.unreachableIndexes.add(2);
            for (int offset = 0; offset < BATCH_COUNT; offset++) {
                int index = random.nextInt(5);
                if (index < 2) {
                    damaged.flipTwoBits(index, offset, VALUE_BIT);
                }
            }
            for (int index = 0; index < 2; index++) {
                deleteFiles(damaged.getStore(index), ".index");
                damaged.restartStore(index);
            }

            damaged.awaitIntactLog(0);
            damaged.awaitIntactLog(1);
        }
    }

    @Test
    void repairsChunkHeaderWithoutAnotherReplica() throws IOException {
        int headerBytes = replicas.findBatch(0, 0, ".segment").position();
        for (int byteIndex = 0; byteIndex < headerBytes; byteIndex++) {
            ReplicatedStores damaged = ReplicatedStores.createCheckpointed(byteIndex, 8);
            damaged.unreachableIndexes.addAll(List.of(1, 2));
            damaged.flipBit(0, 0, (byteIndex - headerBytes) * 8 + byteIndex % 8);
            damaged.awaitIntactLog(0);
        }
    }

    @Test
    @ExpectedToFail(
            value = "without its chunk header and index, a batch can be from the file of another log",
            withExceptions = AssertionError.class)
    void servesOnlyCopyWhoseChunkHeaderAndIndexAreLost() throws IOException {
        for (int index = 1; index < 3; index++) {
            deleteDurably(
                    replicas.getStore(index),
                    replicas.findBatch(index, 0, ".segment").path());
        }
        ReplicatedStores.Location location = replicas.findBatch(0, 0, ".segment");
        try (DiskFile file = first.disk.open(location.path())) {
            file.write(ByteBuffer.allocate(location.position()), 0);
            file.sync();
        }
        for (String path : first.listFiles(".index")) {
            deleteDurably(first, path);
        }
        replicas.restartAll();
        first.readFrom(first.getLog(), 0);
        first.simulation.runForMs(10_000);

        assertThat(first.readFrom(first.getLog(), 0)).isInstanceOf(ReadResult.Batches.class);
    }

    enum FileDamage {
        MISSING,
        SHORT,
        ZEROED,
        UNREADABLE,
        FLIPPED_BIT
    }

    @ParameterizedTest
    @EnumSource(FileDamage.class)
    void repairsDifferentSegmentFilesOfAllReplicas(FileDamage damage) throws IOException {
        for (int index = 0; index < 3; index++) {
            damageFile(replicas.getStore(index), replicas.findBatch(index, 2 + 37 * index, ".segment"), damage);
        }
        replicas.restartAll();
        replicas.awaitIntactLogs();
        assertIntactWithoutPeers();
    }

    @ParameterizedTest
    @EnumSource(FileDamage.class)
    void repairsSegmentWhoseIndexIsLostToo(FileDamage damage) throws IOException {
        damageFile(first, replicas.findBatch(0, 12, ".segment"), damage);
        replicas.flipBit(1, 13, VALUE_BIT);
        replicas.flipBit(2, 14, VALUE_BIT);
        for (StoreFixture fixture : replicas.stores) {
            deleteFiles(fixture, ".index");
        }
        replicas.restartAll();
        replicas.awaitIntactLogs();
        assertIntactWithoutPeers();
    }

    @ParameterizedTest
    @EnumSource(FileDamage.class)
    void repairsExtent(FileDamage damage) throws IOException {
        ReplicatedStores adopting =
                new ReplicatedStores(1, 2, StorageSettings.TINY.withAdoption(AdoptionSettings.TINY));
        adopting.commitEpoch(1, 30, 900);
        adopting.evictCaches();
        damageFile(adopting.getStore(0), adopting.findBatch(0, 1, ".extent"), damage);
        adopting.restartAll();
        adopting.awaitIntactLog(0);
        assertThat(adopting.getStore(0).getCount("repairs")).isPositive();
    }

    @Test
    void batchWithoutAnyCopyStaysAnErrorBetweenReadableNeighbors() throws IOException {
        for (int index = 0; index < 3; index++) {
            replicas.flipTwoBits(index, 12, VALUE_BIT);
        }
        first.simulation.runForMs(10_000);
        replicas.restartAll();
        assertThat(replicas.countDamagedRanges(0)).as("marks after a restart").isEqualTo(1);
        assertThat(first.readLog(first.getLog())).isEqualTo(replicas.batches.subList(0, 12));
        assertThat(first.readFrom(first.getLog(), 12)).isEqualTo(ReadResult.Failure.DAMAGED);
        assertThat(first.readFrom(first.getLog(), 13)).isInstanceOf(ReadResult.Batches.class);
        first.getLog().advanceLogStart(13);
        replicas.awaitIntactLog(0);
        assertIntactWithoutPeers();
    }

    @Test
    void oneReadStartsRepairOfWholeMissingSegmentInBoundedSteps() throws IOException {
        ReplicatedStores large = new ReplicatedStores(1, 2, StorageSettings.DEFAULTS);
        large.commitEpoch(1, 1_200, 20_000);
        large.evictCaches();
        StoreFixture fixture = large.getStore(0);
        deleteFiles(fixture, ".segment");
        fixture.readFrom(fixture.getLog(), 0);
        fixture.waitUntil(() -> large.countDamagedRanges(0) == 0);
        assertThat(fixture.getCount("repairs")).isEqualTo(2);
        assertThat(fixture.readLog(fixture.getLog()).equals(large.batches)).isTrue();
    }

    @Test
    void repairsSegmentOfFormatOneAfterUpgrade() throws IOException {
        ReplicatedStores upgraded = new ReplicatedStores(1, 3, StorageSettings.TINY, FeatureVersion.V1);
        upgraded.commitEpoch(1, BATCH_COUNT, 40);
        upgraded.evictCaches();
        for (int index = 0; index < 3; index++) {
            upgraded.flipTwoBits(index, 10 + index, VALUE_BIT);
        }
        upgraded.getStore(0).simulation.runForMs(5_000);
        assertThat(upgraded.getStore(0).getCount("scrub_passes")).isZero();
        assertThat(upgraded.getStore(0).disk.exists("scrub")).isFalse();
        upgraded.stores.forEach(fixture -> fixture.store.raiseFeatureVersion(FeatureVersion.V2));
        upgraded.awaitIntactLogs();
    }

    @Test
    void equalCorrectionsOfOneBatchConfirmEachOther() throws IOException {
        for (int index = 0; index < 3; index++) {
            replicas.flipBit(index, 12, VALUE_BIT + index);
        }
        replicas.awaitIntactLogs();
    }

    @Test
    void batchInsideValueOfDamagedBatchIsNotSalvaged() {
        ByteBuffer inner = replicas.batches.get(1);
        ByteBuffer outer = MemoryRecords.withRecords(1L, Compression.NONE, 1, new SimpleRecord(inner.duplicate()))
                .buffer();
        ByteBuffer chunk = ByteBuffer.allocate(Disk.BLOCK_SIZE).position(SegmentChunks.HEADER_BYTES);
        chunk.put(replicas.batches.get(0).duplicate())
                .put(outer.put(30, (byte) 7))
                .put(replicas.batches.get(2).duplicate());
        assertThat(ChunkSalvage.findBatches(chunk.clear(), new OffsetRange(0, 3)))
                .containsExactly(replicas.batches.get(0), replicas.batches.get(2));
    }

    @Test
    void staleReplicaIsNoSource() throws IOException {
        StoreFixture stale = replicas.getStore(1);
        stale.awaitCompletion(done -> stale.getLog().truncate(new LogPosition(1, 10), false, done));
        stale.appendEpoch(3, BATCH_COUNT, 40);
        stale.getLog().advanceHighWatermark(BATCH_COUNT);
        replicas.unreachableIndexes.add(2);
        replicas.flipBit(0, 12, VALUE_BIT);
        assertStaysDamaged(12);
        replicas.unreachableIndexes.clear();
        replicas.awaitIntactLog(0);
    }

    @Test
    void fileOfAnotherLogIsNotSalvaged() throws IOException {
        List<String> ownPaths = first.listFiles(".segment");
        PartitionLog other = first.observeLog(StoreFixture.createPartitionId(1));
        other.startEpoch(1);
        for (int sequence = 0; sequence < 20; sequence++) {
            TestBatches.appendBatch(other, new TestBatches.Sequence(2, 0, sequence), 1, 40);
        }
        replicas.unreachableIndexes.addAll(List.of(1, 2));
        first.forceCheckpoint();
        String otherPath = first.listFiles(".segment").stream()
                .filter(path -> !ownPaths.contains(path))
                .findFirst()
                .orElseThrow();
        first.disk.replaceFile(replicas.findBatch(0, 0, ".segment").path(), first.disk.readFile(otherPath));
        assertStaysDamaged(0);
        replicas.unreachableIndexes.clear();
        replicas.awaitIntactLog(0);
    }

    @Test
    void truncationCancelsRepairAtEveryStep() throws IOException {
        for (int stepCount = 0; stepCount < 60; stepCount++) {
            ReplicatedStores damaged = ReplicatedStores.createCheckpointed(stepCount, 40);
            StoreFixture fixture = damaged.getStore(0);
            damaged.flipBit(0, 12, VALUE_BIT);
            fixture.readFrom(fixture.getLog(), 12);
            long endStepCount = fixture.simulation.getStepCount() + stepCount;
            fixture.waitUntil(() -> fixture.simulation.getStepCount() >= endStepCount);
            fixture.awaitCompletion(done -> fixture.getLog().truncate(new LogPosition(1, 11), false, done));
            damaged.batches.subList(11, 40).clear();
            damaged.batches.addAll(fixture.appendEpoch(3, 30, 40));
            damaged.evictCaches();
            damaged.awaitIntactLog(0);
        }
    }

    @Test
    void survivesCrashAtEveryFileOperationOfRepair() throws IOException {
        int operationCount = 0;
        for (boolean crashed = true; crashed; operationCount++) {
            crashed = false;
            for (int seed = 0; seed < 4; seed++) {
                ReplicatedStores damaged = ReplicatedStores.createCheckpointed(seed, BATCH_COUNT);
                StoreFixture fixture = damaged.getStore(0);
                damaged.stores.forEach(store -> store.getLog().advanceLogStart(38));
                damaged.evictCaches();
                // Offset 51 has its only copy in the chunk that is being replaced.
                damaged.flipBit(0, 50, VALUE_BIT);
                damaged.flipBit(1, 51, VALUE_BIT);
                damaged.unreachableIndexes.addAll(List.of(0, 2));
                deleteDurably(fixture, damaged.findBatch(0, 79, ".segment").path());
                deleteFiles(fixture, ".producers");
                fixture.disk.crashAfterOperations(operationCount);
                fixture.simulation.runForMs(4_000);
                crashed |= !fixture.node.isRunning();
                damaged.restartStore(0);
                damaged.awaitIntactLog(0);
                awaitProducerState(fixture, BATCH_COUNT);
            }
        }
        assertThat(operationCount).isGreaterThan(15);
    }

    @Test
    void uncommittedBatchWithoutCopyIsCutAtTheNextIncarnation() throws IOException {
        replicas.batches.addAll(first.appendEpoch(3, 90, 40));
        replicas.evictCaches();
        replicas.flipBit(0, 12, VALUE_BIT);
        replicas.flipBit(0, 84, VALUE_BIT);
        assertStaysDamaged(84);
        assertThat(first.damageEventCount).isZero();
        replicas.discardsSuffix = true;
        first.waitUntil(() -> first.damageEventCount == 1);
        assertThat(first.store.getDiskReport().damagedPartitions()).containsExactly(StoreFixture.PARTITION);
        first.beginIncarnation();
        assertThat(first.getLog().getEndPosition()).isEqualTo(new LogPosition(3, 84));
        assertThat(first.disk.listFiles("quarantine")).isNotEmpty();
        replicas.batches.subList(84, 90).clear();
        replicas.awaitIntactLog(0);
    }

    @Test
    void restoresProducerSnapshotFromAnotherReplica() throws IOException {
        expireRecordsOfIdleProducer();
        deleteFiles(first, ".producers");
        replicas.restartAll();
        awaitProducerState(first, BATCH_COUNT);
        assertIntactWithoutPeers();
    }

    @Test
    void restoresProducerSnapshotFromReplicaWithHigherLogStart() throws IOException {
        first.getLog().advanceLogStart(40);
        replicas.getStore(1).getLog().advanceLogStart(BATCH_COUNT);
        replicas.unreachableIndexes.add(2);
        replicas.stores.forEach(StoreFixture::forceCheckpoint);
        deleteFiles(first, ".producers");
        replicas.restartAll();
        awaitProducerState(first, BATCH_COUNT);
        assertThat(first.getLog().getLogStartOffset()).isEqualTo(40);
        assertIntactWithoutPeers();
    }

    @Test
    void correctsFlippedBitInProducerSnapshotOfAllReplicas() {
        expireRecordsOfIdleProducer();
        for (int index = 0; index < 3; index++) {
            for (String path : replicas.getStore(index).listFiles(".producers")) {
                replicas.getStore(index).disk.flipBit(path, 17 * 8L + index);
            }
        }
        replicas.restartAll();
        replicas.stores.forEach(fixture -> awaitProducerState(fixture, BATCH_COUNT));
        assertThat(first.getCount("producer_state_losses")).isZero();
    }

    @Test
    void logAcceptsNewProducersAfterAllReplicasLoseTheirSnapshot() throws IOException {
        expireRecordsOfIdleProducer();
        for (StoreFixture fixture : replicas.stores) {
            deleteFiles(fixture, ".producers");
        }
        replicas.unreachableIndexes.addAll(List.of(1, 2));
        replicas.restartAll();
        first.checkSequence(first.getLog(), 7, 0, 0, 1);
        first.simulation.runForMs(60_000);
        assertThat(first.getCount("producer_state_losses"))
                .as("losses while a replica may have the state")
                .isZero();
        replicas.unreachableIndexes.clear();
        first.simulation.runForMs(60_000);
        assertThat(replicas.stores).anyMatch(fixture -> fixture.getCount("producer_state_losses") > 0);
        assertThat(first.checkSequence(first.getLog(), 7, 0, 0, 1)).isEqualTo(new SequenceCheck.Next(true));
    }

    @Test
    void keepsProducerStateWhenAllReplicasAreDamagedBelowTheLogStart() throws IOException {
        for (int index = 0; index < 3; index++) {
            replicas.getStore(index).getLog().advanceLogStart(30);
            replicas.getStore(index).awaitDurable();
            replicas.flipTwoBits(index, 2 + 9 * index, VALUE_BIT);
            deleteFiles(replicas.getStore(index), ".index");
        }
        replicas.restartAll();
        first.simulation.runForMs(60_000);
        replicas.awaitIntactLogs();
        assertThat(replicas.stores).allMatch(fixture -> fixture.getCount("producer_state_losses") == 0);
        assertThat(first.<LogSnapshot>awaitResult(first.getLog()::createSnapshot))
                .isNotNull();
    }

    @Test
    void repairsMissingSegmentThatHoldsTheLogStart() throws IOException {
        replicas.stores.forEach(fixture -> fixture.getLog().advanceLogStart(20));
        first.awaitDurable();
        deleteDurably(first, replicas.findBatch(0, 20, ".segment").path());
        deleteFiles(first, ".index");
        replicas.restartStore(0);
        replicas.awaitIntactLog(0);
        assertIntactWithoutPeers();
        assertThat(first.<LogSnapshot>awaitResult(first.getLog()::createSnapshot))
                .isNotNull()
                .isEqualTo(replicas.getStore(1)
                        .<LogSnapshot>awaitResult(replicas.getStore(1).getLog()::createSnapshot));
    }

    /** A follower waits for that result before it fetches, and only its fetch can tell it to rebuild the log. */
    @Test
    void repairEndsIfTheBatchThatContainsTheLogStartIsBelowAllOtherHorizons() throws IOException {
        for (StoreFixture fixture : replicas.stores) {
            TestBatches.appendBatch(fixture.getLog(), TestBatches.Sequence.NONE, 3, 40);
            fixture.getLog().advanceHighWatermark(BATCH_COUNT + 3);
            fixture.getLog().advanceLogStart(BATCH_COUNT + 2);
            fixture.forceCheckpoint();
        }
        long horizon = BATCH_COUNT + 6L;
        for (StoreFixture peer : replicas.stores.subList(1, 3)) {
            TestBatches.appendBatch(peer.getLog(), TestBatches.Sequence.NONE, 3, 40);
            peer.getLog().advanceHighWatermark(horizon);
            peer.getLog().getCompaction().setState(new CompactionState(-1, horizon, horizon, 0, 0, horizon, horizon));
        }
        deleteFiles(first, ".segment");
        replicas.restartStore(0);
        assertStaysDamaged(BATCH_COUNT + 2);
        long repairCount = first.getCount("repairs");

        first.awaitCompletion(done -> first.store.awaitVerifiedLog(StoreFixture.PARTITION, false, 1, () -> true, done));
        first.simulation.runForMs(10_000);

        assertThat(first.getCount("repairs")).isEqualTo(repairCount);
    }

    @Test
    void logAcceptsProducersSoonAfterItsLostRecordsAreDeleted() throws IOException {
        for (StoreFixture fixture : replicas.stores) {
            deleteFiles(fixture, ".segment");
            deleteFiles(fixture, ".index");
        }
        replicas.restartAll();
        assertStaysDamaged(0);

        replicas.stores.forEach(fixture -> fixture.getLog().advanceLogStart(BATCH_COUNT));
        for (StoreFixture fixture : replicas.stores) {
            for (String path : fixture.listFiles(".producers")) {
                deleteDurably(fixture, path);
            }
        }
        first.simulation.runForMs(15_000);

        assertThat(replicas.stores).anyMatch(fixture -> fixture.getCount("producer_state_losses") > 0);
        assertThat(first.checkSequence(first.getLog(), 7, 0, 0, 1)).isEqualTo(new SequenceCheck.Next(true));
    }

    /** No batch's CRC covers its leader epoch, so only the neighbors show that this chunk belongs to the log. */
    @Test
    void repairsFromUnexplainedChunkWhoseOtherBatchesAreRepairedAlready() throws IOException {
        ReplicatedStores damaged = new ReplicatedStores(1, 2, StorageSettings.TINY);
        // One chunk holds both epochs, and each is a request of its own.
        damaged.commitEpoch(1, 3, 40);
        damaged.commitEpoch(2, 4, 40);
        damaged.evictCaches();
        damaged.flipTwoBits(0, 1, LEADER_EPOCH_BIT);
        damaged.flipTwoBits(1, 3, VALUE_BIT);

        damaged.awaitIntactLogs();
    }

    /** No CRC covers the leader epoch, so only the repaired copy of the damaged batch shows whose chunk it is. */
    @Test
    void repairsFromChunkWhoseOnlyOtherBatchHasDamagedLeaderEpoch() throws IOException {
        ReplicatedStores damaged = new ReplicatedStores(1, 2, StorageSettings.TINY);
        damaged.commitEpoch(1, 2, 40);
        damaged.evictCaches();
        damaged.flipTwoBits(0, 1, LEADER_EPOCH_BIT);
        damaged.flipTwoBits(1, 0, VALUE_BIT);

        damaged.awaitIntactLogs();
    }

    @Test
    void retentionDeletesSplitFileOnlyWithItsLastPart() throws IOException {
        String path = replicas.findBatch(0, 12, ".segment").path();
        replicas.flipBit(0, 12, VALUE_BIT);
        replicas.awaitIntactLog(0);
        first.getLog().advanceLogStart(20);
        first.forceCheckpoint();
        assertIntactWithoutPeers();
        first.getLog().advanceLogStart(60);
        first.forceCheckpoint();
        assertThat(first.disk.exists(path)).isFalse();
    }

    @ParameterizedTest(name = "damagedOffset={0}")
    @ValueSource(ints = {12, 25, 38, 51})
    void truncationAfterRepairDoesNotOverstateTheSize(int damagedOffset) throws IOException {
        replicas.flipBit(0, damagedOffset, VALUE_BIT);
        replicas.awaitIntactLog(0);
        replicas.restartStore(0);
        int batchBytes = replicas.batches.getFirst().limit();

        for (int endOffset = damagedOffset + 12; endOffset > 0; endOffset--) {
            LogPosition position =
                    new LogPosition(first.getLog().getEpochHistory().findEpochAt(endOffset - 1), endOffset);
            first.awaitCompletion(done -> first.getLog().truncate(position, false, done));

            assertThat(first.getLog().getSizeBytes()).isLessThanOrEqualTo((long) endOffset * batchBytes);
        }
    }

    private void expireRecordsOfIdleProducer() {
        replicas.stores.forEach(fixture -> fixture.getLog().advanceLogStart(BATCH_COUNT));
        replicas.stores.forEach(StoreFixture::forceCheckpoint);
        assertThat(first.listFiles(".producers")).isNotEmpty();
    }

    private List<Long> readAppendTimes() {
        return IntStream.range(0, BATCH_COUNT)
                .mapToObj(offset -> ((ReadResult.Batches) first.readFrom(first.getLog(), offset))
                        .appendTimes()
                        .getFirst()
                        .timeMs())
                .toList();
    }

    private void assertStaysDamaged(long offset) {
        first.readFrom(first.getLog(), offset);
        first.simulation.runForMs(10_000);
        assertThat(first.readFrom(first.getLog(), offset)).isEqualTo(ReadResult.Failure.DAMAGED);
    }

    private void assertIntactWithoutPeers() {
        replicas.unreachableIndexes.addAll(List.of(1, 2));
        replicas.restartStore(0);
        replicas.awaitIntactLog(0);
        awaitProducerState(first, BATCH_COUNT);
    }

    private static void awaitProducerState(StoreFixture fixture, int nextSequence) {
        fixture.checkSequence(fixture.getLog(), 1, 0, nextSequence, 1);
        fixture.simulation.runForMs(1_000);
        assertThat(fixture.checkSequence(fixture.getLog(), 1, 0, nextSequence, 1))
                .isEqualTo(new SequenceCheck.Next());
        assertThat(fixture.checkSequence(fixture.getLog(), 1, 0, 0, 1)).isNotEqualTo(new SequenceCheck.Next());
    }

    private static void deleteFiles(StoreFixture fixture, String suffix) throws IOException {
        assertThat(fixture.listFiles(suffix)).isNotEmpty();
        for (String path : fixture.listFiles(suffix)) {
            deleteDurably(fixture, path);
        }
    }

    private static void damageFile(StoreFixture fixture, ReplicatedStores.Location location, FileDamage damage)
            throws IOException {
        try (DiskFile file = fixture.disk.open(location.path())) {
            switch (damage) {
                case MISSING -> deleteDurably(fixture, location.path());
                case SHORT -> file.truncate(location.position() + 10L);
                case ZEROED -> file.write(ByteBuffer.allocate(512), location.position() & -512);
                case UNREADABLE ->
                    fixture.disk.getReadFaults().addUnreadableRange(location.path(), location.position(), 1);
                case FLIPPED_BIT -> fixture.disk.flipBit(location.path(), location.position() * 8L + VALUE_BIT);
            }
            file.sync();
        }
    }

    private static void deleteDurably(StoreFixture fixture, String path) throws IOException {
        fixture.disk.delete(path);
        fixture.disk.syncDirectory(path.substring(0, path.lastIndexOf('/')));
    }
}
