package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.ProducerBlocksRequest;
import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.api.SnapshotCopy;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.ScrubSettings;
import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.compress.Compression;
import org.jspecify.annotations.Nullable;

/**
 * Applies random operations to a store and to {@link ModelLog}s, and compares the answers. After a crash the store must
 * equal one version of the model, no older than the last that it reported as durable.
 */
final class ModelChecker {
    private static final int PARTITION_COUNT = 3;
    private static final int PRODUCER_COUNT = 12;

    private final StoreFixture fixture;
    private final RandomGenerator random;
    private final List<List<ModelLog>> versions = new ArrayList<>();
    private int durableVersion;
    private int nextEpoch;
    private boolean bitsFlipped;

    /** Records the change that a crash may have interrupted; null if there is none. */
    private Runnable pendingChange;

    ModelChecker(StoreFixture fixture) {
        this.fixture = fixture;
        random = fixture.simulation.getRandom();
        versions.add(Collections.nCopies(PARTITION_COUNT, ModelLog.EMPTY));
    }

    /** Runs one operation. Throws {@link StoreFixture.ProcessStoppedException} if an injected crash ends it. */
    void runOperation() {
        fixture.waitUntil(() -> !fixture.store.isBacklogged());
        int index = random.nextInt(PARTITION_COUNT);
        int choice = random.nextInt(100);
        if (getModel(index).history().isEmpty() || choice < 4) {
            getLog(index).startEpoch(++nextEpoch);
            recordVersion(index, getModel(index).addEpoch(nextEpoch));
        } else if (choice < 45) {
            appendBatches(index);
        } else if (choice < 55) {
            getLog(index)
                    .advanceHighWatermark(choosePosition(index, getLog(index).getHighWatermark())
                            .offset());
        } else if (choice < 59) {
            truncateLog(index);
        } else if (choice < 63) {
            advanceLogStart(index);
        } else if (choice < 64) {
            replaceLog(index);
        } else if (choice < 72) {
            checkRead(index);
        } else if (choice < 82) {
            checkProducer(index, random.nextInt(PRODUCER_COUNT + 1));
        } else if (choice < 85) {
            checkTimestamp(index);
        } else {
            fixture.simulation.runForMs(random.nextInt(20) == 0 ? 300 : random.nextInt(4));
        }
        fixture.waitUntil(() -> true);
        if (hasDamage()) {
            repairDamage();
        }
    }

    /** Restarts the stopped node and checks what it recovered. */
    void recoverStore() {
        List<ModelLog> durablePrefixes = new ArrayList<>();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            PartitionLog log = fixture.store.findLog(StoreFixture.createPartitionId(index));
            durablePrefixes.add(log == null ? ModelLog.EMPTY : getModel(index).truncateTo(log.getDurablePosition()));
        }
        boolean changeWasPending = runPendingChange();
        fixture.openStore();
        boolean rolledBack = fixture.store.getDiskReport().allPartitionsDamaged();
        if (bitsFlipped && fixture.store.getFeatureVersion() >= FeatureVersion.V2) {
            scrubAndRepair();
        }
        List<List<ByteBuffer>> contents = new ArrayList<>();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            contents.add(fixture.readLog(getLog(index)));
        }
        List<ModelLog> recovered =
                versions.subList(rolledBack ? 0 : durableVersion, versions.size()).reversed().stream()
                        .filter(version -> matchesVersion(version, contents))
                        .findFirst()
                        .orElseThrow(() ->
                                new AssertionError("the recovered store equals no version since the durable one"));
        for (int index = 0; index < PARTITION_COUNT && !rolledBack && !changeWasPending; index++) {
            List<ByteBuffer> expected = durablePrefixes.get(index).batches();
            assertThat(recovered.get(index).batches().stream()
                            .limit(expected.size())
                            .toList()
                            .equals(expected))
                    .as("the durable position survives")
                    .isTrue();
        }
        versions.add(recovered);
        durableVersion = versions.size() - 1;
        if (hasDamage()) {
            repairDamage();
        }
    }

    /** Stops the node and flips a bit anywhere but in the last WAL frame, where it would look like a torn write. */
    void flipBit() {
        fixture.awaitDurable();
        // A checkpoint may just have found an earlier flip, and the model must follow that repair.
        while (hasDamage()) {
            repairDamage();
        }
        fixture.beginIncarnation();
        fixture.node.kill();
        bitsFlipped = true;
        fixture.disk.flipRandomBit(
                List.of("", "wal", "logs", fixture.disk.exists("checkpoint") ? "checkpoint" : "manifest")
                        .get(random.nextInt(4)));
    }

    /** Compares every answer of every log with the model. */
    void checkAllLogs() {
        fixture.awaitDurable();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            PartitionLog log = getLog(index);
            assertThat(log.getDurablePosition()).isEqualTo(log.getEndPosition());
            assertThat(matchesLog(getModel(index), log, fixture.readLog(log))).isTrue();
            checkTimestamp(index);
            for (int producerId = 0; producerId <= PRODUCER_COUNT; producerId++) {
                checkProducer(index, producerId);
            }
        }
    }

    private void appendBatches(int index) {
        ModelLog model = getModel(index);
        ByteBuffer buffer = ByteBuffer.allocate(1 << 17).position(random.nextInt(3));
        int startPosition = buffer.position();
        for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
            TestBatches.Sequence sequence = model.getNextSequence(random.nextInt(PRODUCER_COUNT));
            if (random.nextInt(30) == 0) {
                sequence = random.nextBoolean()
                        ? TestBatches.Sequence.NONE
                        : new TestBatches.Sequence(sequence.producerId(), sequence.producerEpoch() + 1, 0);
            }
            ByteBuffer batch = TestBatches.createBatch(
                    model.getEndOffset(),
                    model.getLastEpoch(),
                    sequence,
                    random.nextInt(random.nextInt(20) == 0 ? 10_000 : 200),
                    random.nextInt(20) == 0 ? Compression.gzip().build() : Compression.NONE,
                    random.longs(1 + random.nextInt(3), model.getEndOffset(), model.getEndOffset() + 40)
                            .toArray());
            buffer.put(batch.duplicate());
            model = model.addBatch(batch);
        }
        getLog(index).append(buffer.flip().position(startPosition), TestBatches.APPEND_TIME_MS);
        recordVersion(index, model);
    }

    private void truncateLog(int index) {
        PartitionLog log = getLog(index);
        boolean forced = random.nextInt(4) == 0;
        LogPosition position = choosePosition(index, forced ? log.getLogStartOffset() : log.getHighWatermark());
        applyChange(index, getModel(index).truncateTo(position), done -> log.truncate(position, forced, done));
        assertThat(log.getEndPosition()).isEqualTo(position);
        assertThat(log.getDurablePosition()).isLessThanOrEqualTo(position);
    }

    private void advanceLogStart(int index) {
        PartitionLog log = getLog(index);
        long offset = random.nextBoolean()
                ? log.findRetentionOffset(0, -1, random.nextInt(20_000))
                : random.nextLong(log.getLogStartOffset(), log.getHighWatermark() + 1);
        log.advanceLogStart(offset);
        recordVersion(index, getModel(index).withLogStart(offset));
    }

    private @Nullable LogSnapshot createSnapshot(PartitionLog log) {
        LogSnapshot snapshot = fixture.awaitResult(log::createSnapshot);
        if (snapshot == null && fixture.countExpiringLogs() > 0) {
            // A backlog of expired segments delays a snapshot, but only until they are dropped.
            fixture.waitUntil(() -> fixture.countExpiringLogs() == 0 || hasDamage());
            snapshot = fixture.awaitResult(log::createSnapshot);
        }
        return snapshot;
    }

    /** Deletes the log, or rebuilds it from a snapshot of another. */
    private void replaceLog(int index) {
        if (random.nextInt(3) == 0) {
            fixture.store.deleteLog(StoreFixture.createPartitionId(index));
            recordVersion(index, ModelLog.EMPTY);
            return;
        }
        int sourceIndex = random.nextInt(PARTITION_COUNT);
        LogSnapshot snapshot = createSnapshot(getLog(sourceIndex));
        if (snapshot == null) {
            assertThat(hasDamage()).isTrue();
            return;
        }
        ModelLog source = getModel(sourceIndex);
        List<ByteBuffer> retained = source.listBatchesFrom(source.logStartOffset());
        long offset = retained.isEmpty() ? source.getEndOffset() : BatchHeader.getBaseOffset(retained.getFirst(), 0);
        assertThat(snapshot.offset()).isEqualTo(offset);
        ModelLog model = new ModelLog(
                source.batches().subList(0, source.batches().size() - retained.size()),
                source.history().stream()
                        .filter(entry -> entry.startOffset() < offset)
                        .toList(),
                offset);
        boolean quarantine = random.nextBoolean();
        LogSnapshot local = snapshot.producerFile() == null
                ? snapshot
                : fixture.awaitResult(callback -> getLog(index)
                        .downloadSnapshot(
                                snapshot,
                                createSource(StoreFixture.createPartitionId(sourceIndex)),
                                () -> false,
                                callback));
        assertThat(local).isNotNull();
        applyChange(index, model, done -> getLog(index).installSnapshot(local, quarantine, done));
    }

    /** Returns another log of the same store as a source of producer files. */
    private RepairSource createSource(PartitionId sourceId) {
        return new RepairSource() {
            @Override
            public void readRange(RangeRequest request, Consumer<@Nullable RangeCopy> callback) {
                throw new UnsupportedOperationException();
            }

            @Override
            public void readSnapshot(
                    PartitionId partitionId, long logStartOffset, Consumer<@Nullable SnapshotCopy> callback) {
                throw new UnsupportedOperationException();
            }

            @Override
            public void readProducerBlocks(ProducerBlocksRequest request, Consumer<@Nullable ByteBuffer> callback) {
                fixture.store
                        .getRepairSource()
                        .readProducerBlocks(
                                new ProducerBlocksRequest(sourceId, request.file(), request.firstIndex()), callback);
            }
        };
    }

    private void applyChange(int index, ModelLog model, Consumer<Runnable> change) {
        pendingChange = () -> addVersion(index, model);
        fixture.awaitCompletion(change);
        pendingChange = null;
        recordVersion(index, model);
    }

    private boolean runPendingChange() {
        boolean wasPending = pendingChange != null;
        if (wasPending) {
            pendingChange.run();
        }
        pendingChange = null;
        return wasPending;
    }

    private void checkRead(int index) {
        ModelLog model = getModel(index);
        if (model.logStartOffset() == model.getEndOffset()) {
            return;
        }
        long offset = random.nextLong(model.logStartOffset(), model.getEndOffset());
        long endOffset = choosePosition(index, offset + 1).offset();
        int maxBytes = random.nextInt(8_000);
        ReadResult result = fixture.awaitResult(
                callback -> getLog(index).read(offset, endOffset, maxBytes, ReadPriority.CONSUMER, callback));
        List<ByteBuffer> batches = TestBatches.splitBatches(result.getBatchesOrEmpty());
        if (batches.isEmpty()) {
            assertThat(hasDamage()).isTrue();
            return;
        }
        assertThat(batches.equals(model.listBatchesFrom(offset).subList(0, batches.size())))
                .isTrue();
        assertThat(BatchHeader.findEndOffset(result.getBatchesOrEmpty())).isLessThanOrEqualTo(endOffset);
        assertThat(batches.size() == 1 || result.getBatchesOrEmpty().remaining() <= maxBytes)
                .isTrue();
    }

    private void checkTimestamp(int index) {
        long timestampMs = random.nextInt(3) == 0
                ? TimestampLookup.MAX_TIMESTAMP
                : random.nextLong(getModel(index).getEndOffset() + 50);
        TimestampLookup result = fixture.awaitResult(
                callback -> getLog(index).findOffsetByTimestamp(timestampMs, Long.MAX_VALUE, callback));
        if (!(result instanceof TimestampLookup.Interrupted && hasDamage())) {
            assertThat(result)
                    .isEqualTo(getModel(index)
                            .findOffsetByTimestamp(timestampMs, getLog(index).getHighWatermark()));
        }
    }

    private void checkProducer(int index, long producerId) {
        TestBatches.Sequence next = getModel(index).getNextSequence(producerId);
        int epoch = next.producerEpoch();
        List<ByteBuffer> batches = getModel(index).listProducerBatches(producerId);
        if (!batches.isEmpty() && random.nextBoolean()) {
            int batchIndex = random.nextInt(batches.size());
            ByteBuffer batch = batches.get(batchIndex);
            SequenceCheck expected = batchIndex >= batches.size() - 5
                    ? new SequenceCheck.Duplicate(BatchHeader.getBaseOffset(batch, 0))
                    : new SequenceCheck.OldDuplicate(BatchHeader.getBaseOffset(batches.get(batches.size() - 5), 0));
            checkSequence(
                    index,
                    new TestBatches.Sequence(producerId, epoch, BatchHeader.getFirstSequence(batch, 0)),
                    BatchHeader.getOffsetCount(batch, 0),
                    expected);
        }
        checkSequence(index, next, 1, new SequenceCheck.Next());
        checkSequence(
                index,
                new TestBatches.Sequence(producerId, epoch, next.firstSequence() + 1),
                1,
                new SequenceCheck.Gap());
        checkSequence(index, new TestBatches.Sequence(producerId, epoch + 1, 0), 1, new SequenceCheck.Next());
        if (epoch > 0) {
            checkSequence(index, new TestBatches.Sequence(producerId, epoch - 1, 0), 1, new SequenceCheck.StaleEpoch());
        }
    }

    private void checkSequence(int index, TestBatches.Sequence sequence, int recordCount, SequenceCheck expected) {
        SequenceCheck result = fixture.checkSequence(
                getLog(index), sequence.producerId(), sequence.producerEpoch(), sequence.firstSequence(), recordCount);
        if (!(result instanceof SequenceCheck.Gap && hasDamage())) {
            assertThat(result).as("partition=%s, %s", index, sequence).isEqualTo(expected);
        }
    }

    /** R14: afterwards every log must be complete. The scrub keeps running beside the later operations. */
    private void scrubAndRepair() {
        long passCount = fixture.getCount("scrub_passes");
        fixture.store.startRepairs(
                new ModelPeer(fixture.loop, this::getModel), new ScrubSettings(1), fixture.node.getMetrics());
        // The first pass can be the rest of one from before the restart.
        fixture.waitUntil(() -> fixture.getCount("scrub_passes") >= passCount + 2
                && fixture.node.getMetrics().readGauge("storage_damaged_ranges") == 0);
    }

    private boolean hasDamage() {
        DiskReport report = fixture.store.getDiskReport();
        boolean damaged =
                report.allPartitionsDamaged() || !report.damagedPartitions().isEmpty();
        assertThat(damaged && !bitsFlipped)
                .as("damage without a flipped bit: %s", report)
                .isFalse();
        return damaged;
    }

    /** R2: each log that the report names keeps a prefix, and the others keep everything. */
    private void repairDamage() {
        List<PartitionId> damagedPartitions = fixture.store.getDiskReport().damagedPartitions();
        fixture.beginIncarnation();
        for (PartitionId partitionId : damagedPartitions) {
            PartitionLog log = getLog(partitionId.index());
            boolean emptied = log.getEndPosition().equals(LogPosition.EMPTY);
            addVersion(
                    partitionId.index(),
                    emptied ? ModelLog.EMPTY : getModel(partitionId.index()).truncateTo(log.getEndPosition()));
            assertThat(fixture.readLog(log)
                            .equals(getModel(partitionId.index()).listBatchesFrom(log.getLogStartOffset())))
                    .isTrue();
        }
        durableVersion = versions.size() - 1;
    }

    private boolean matchesVersion(List<ModelLog> version, List<List<ByteBuffer>> contents) {
        for (int index = 0; index < PARTITION_COUNT; index++) {
            if (!matchesLog(version.get(index), getLog(index), contents.get(index))) {
                return false;
            }
        }
        return true;
    }

    private boolean matchesLog(ModelLog model, PartitionLog log, List<ByteBuffer> content) {
        if (model.getEndOffset() != log.getLogEndOffset()
                || model.logStartOffset() != log.getLogStartOffset()
                || log.getHighWatermark() < log.getLogStartOffset()
                || log.getHighWatermark() > log.getLogEndOffset()
                || !model.history().equals(log.getEpochHistory().getEntries())) {
            return false;
        }
        List<ByteBuffer> expected = model.listBatchesFrom(model.logStartOffset());
        boolean damaged = fixture.store.getDiskReport().damagedPartitions().contains(log.getPartitionId());
        return content.equals(damaged ? expected.stream().limit(content.size()).toList() : expected);
    }

    private LogPosition choosePosition(int index, long minOffset) {
        long firstOffset = Math.max(minOffset, getModel(index).logStartOffset());
        List<LogPosition> positions = getModel(index).listPositions(firstOffset);
        int candidateCount = random.nextInt(4) == 0 ? positions.size() : Math.min(6, positions.size());
        return positions.get(positions.size() - 1 - random.nextInt(candidateCount));
    }

    private void recordVersion(int index, ModelLog model) {
        addVersion(index, model);
        int version = versions.size() - 1;
        fixture.store.awaitDurable(() -> durableVersion = Math.max(durableVersion, version));
    }

    private void addVersion(int index, ModelLog model) {
        List<ModelLog> version = new ArrayList<>(versions.getLast());
        version.set(index, model);
        versions.add(version);
    }

    private ModelLog getModel(int index) {
        return versions.getLast().get(index);
    }

    private PartitionLog getLog(int index) {
        return fixture.store.getOrCreateLog(StoreFixture.createPartitionId(index));
    }
}
