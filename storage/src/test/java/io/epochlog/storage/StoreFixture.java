package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.CpuSaturation;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.StorageListener;
import io.epochlog.storage.cache.TailCache;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.file.IdentityFiles;
import io.epochlog.storage.file.WalFile;
import io.epochlog.storage.log.StoreLoader;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.wal.WalFrames;
import io.epochlog.storage.wal.WalReader;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One store on a simulated node, with blocking forms of its asynchronous calls. */
public final class StoreFixture implements StorageListener {
    static final UUID CLUSTER_ID = new UUID(7, 7);
    public static final PartitionId PARTITION = createPartitionId(0);
    static final long TIMEOUT_MS = 60_000;

    public final Simulation simulation;
    public final SimulatedNode node;
    public final SimulatedDisk disk;
    public final StorageSettings settings;
    final Map<PartitionId, LogPosition> reportedPositions = new HashMap<>();
    public WalLogStore store;
    public EventLoop loop;
    public CpuSaturation cpuSaturation;
    public int damageEventCount;

    /** {@link #openStore} raises the store to this version, as a broker does with its first metadata image. */
    public int featureVersion = FeatureVersion.LATEST;

    private long incarnation;

    /** Ends a blocking call whose process has crashed. */
    public static final class ProcessStoppedException extends RuntimeException {}

    public StoreFixture(long seed, StorageSettings settings) {
        this(new Simulation(seed), 1, settings);
    }

    StoreFixture(Simulation simulation, int nodeId, StorageSettings settings) {
        this.settings = settings;
        this.simulation = simulation;
        node = simulation.getNode(nodeId);
        disk = node.getDisk();
    }

    public static StoreFixture startStore(long seed) {
        return startStore(seed, FeatureVersion.LATEST);
    }

    public static StoreFixture startStore(long seed, int featureVersion) {
        StoreFixture fixture = new StoreFixture(seed, StorageSettings.TINY);
        fixture.featureVersion = featureVersion;
        fixture.openStore();
        return fixture;
    }

    public static PartitionId createPartitionId(int index) {
        return new PartitionId(new UUID(1, 2), index);
    }

    @Override
    public void handleDamage() {
        damageEventCount++;
    }

    public void openStore() {
        NodeRuntime runtime = node.start();
        loop = runtime.loop();
        cpuSaturation = runtime.cpuSaturation();
        store = awaitResult(callback -> runtime.loop().execute(() -> {
            try {
                callback.accept(WalLogStore.open(runtime, settings));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
        store.setListener(this);
        store.raiseFeatureVersion(featureVersion);
    }

    public void restartAfterPowerLoss() {
        node.losePower();
        openStore();
    }

    public PartitionLog getLog() {
        return observeLog(PARTITION);
    }

    public PartitionLog observeLog(PartitionId partitionId) {
        PartitionLog log = store.getOrCreateLog(partitionId);
        log.setDurabilityListener(() -> reportedPositions.put(partitionId, log.getDurablePosition()));
        return log;
    }

    public long getCount(String name) {
        return node.getMetrics().getCount("storage_" + name + "_total");
    }

    public void waitUntil(BooleanSupplier condition) {
        simulation.runUntil(() -> !node.isRunning() || condition.getAsBoolean(), TIMEOUT_MS);
        if (!node.isRunning()) {
            throw new ProcessStoppedException();
        }
    }

    public <T> T awaitResult(Consumer<Consumer<T>> call) {
        List<T> results = new ArrayList<>();
        call.accept(result -> {
            assertThat(results).as("earlier results of the same call").isEmpty();
            results.add(result);
        });
        assertThat(results).as("results inside the call").isEmpty();
        waitUntil(() -> !results.isEmpty());
        return results.getFirst();
    }

    public void awaitCompletion(Consumer<Runnable> call) {
        this.<Boolean>awaitResult(callback -> call.accept(() -> callback.accept(true)));
    }

    public void awaitDurable() {
        awaitCompletion(store::awaitDurable);
    }

    public void beginIncarnation() {
        awaitCompletion(done -> store.beginIncarnation(CLUSTER_ID, ++incarnation, store.getDiskReport(), done));
    }

    /** Checkpoints all changes so far, drops the expired segments unless damage prevents it, and waits for the deletion of unused files. */
    public void forceCheckpoint() {
        runCheckpoint();
        for (long deletedCount = -1; countExpiringLogs() > 0 && deletedCount < getCount("deleted_files"); ) {
            deletedCount = getCount("deleted_files");
            runCheckpoint();
        }
    }

    public long countExpiringLogs() {
        return node.getMetrics().readGauge("storage_expiry_pending_logs");
    }

    /** Like {@link #forceCheckpoint}, without the further checkpoints that expired segments can need. */
    public void runCheckpoint() {
        waitUntil(() -> !store.isBacklogged());
        store.getOrCreateLog(createPartitionId(-1));
        store.deleteLog(createPartitionId(-1));
        waitUntil(() -> node.getMetrics().readGauge("storage_uncheckpointed_bytes") == 0);
        simulation.runForMs(20);
    }

    /** Checkpoints and restarts, so that nothing is in the tail cache. */
    public void evictCache() {
        forceCheckpoint();
        restartAfterPowerLoss();
    }

    /** Starts an epoch and appends one-record batches up to {@code endOffset}. */
    public List<ByteBuffer> appendEpoch(int epoch, long endOffset, int valueBytes) {
        PartitionLog log = getLog();
        log.startEpoch(epoch);
        List<ByteBuffer> batches = new ArrayList<>();
        while (log.getLogEndOffset() < endOffset) {
            batches.add(TestBatches.appendBatch(
                    log, new TestBatches.Sequence(1, 0, (int) log.getLogEndOffset()), 1, valueBytes));
        }
        return batches;
    }

    /** Returns the batches from the log start to the log end, or to the first that is unreadable. */
    public List<ByteBuffer> readLog(PartitionLog log) {
        List<ByteBuffer> batches = new ArrayList<>();
        for (long offset = log.getLogStartOffset(); offset < log.getLogEndOffset(); ) {
            ByteBuffer result = readFrom(log, offset).getBatchesOrEmpty();
            if (!result.hasRemaining()) {
                break;
            }
            batches.addAll(TestBatches.splitBatches(result));
            offset = BatchHeader.findEndOffset(result);
        }
        return batches;
    }

    public ReadResult readFrom(PartitionLog log, long offset) {
        return awaitResult(
                callback -> log.read(offset, log.getLogEndOffset(), 1 << 16, ReadPriority.CONSUMER, callback));
    }

    /** Checks a sequence as a leader does, loading the producer if necessary. */
    public SequenceCheck checkSequence(
            PartitionLog log, long producerId, int epoch, int firstSequence, int recordCount) {
        Supplier<SequenceCheck> check = () -> log.checkSequence(producerId, (short) epoch, firstSequence, recordCount);
        SequenceCheck result = check.get();
        return result instanceof SequenceCheck.NotLoaded
                ? awaitResult(callback -> log.loadProducer(producerId, () -> callback.accept(check.get())))
                : result;
    }

    /** Returns the WAL file that holds {@code address}. */
    public WalFile findWalFile(long address) {
        try {
            return new WalReader(disk, 0, new TailCache(disk, settings, 0))
                    .getFiles().stream()
                            .filter(file -> address < file.getEndAddress())
                            .findFirst()
                            .orElseThrow();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Flips two bits, which replay cannot correct, in the payload of the frame at {@code address}. */
    void damageWalFrame(long address) {
        WalFile file = findWalFile(address);
        disk.flipBit(file.getPath(), file.getFilePosition(address + WalFrames.HEADER_BYTES) * 8);
        disk.flipBit(file.getPath(), file.getFilePosition(address + WalFrames.HEADER_BYTES) * 8 + 1);
    }

    /** R14: requires that damage was found, and that it changes neither the disk report nor the end of the log. */
    public void assertDamageStaysInPlace() {
        LogPosition end = getLog().getEndPosition();
        assertThat(getCount("damage_detections")).isPositive();
        assertThat(store.getDiskReport().damagedPartitions()).isEmpty();
        beginIncarnation();
        assertThat(damageEventCount).isZero();
        assertThat(getLog().getEndPosition()).isEqualTo(end);
    }

    public List<String> listFiles(String suffix) {
        return disk.listFiles("").stream().filter(path -> path.endsWith(suffix)).toList();
    }

    /** Returns the directory as a start-up would find it. */
    public StoreLoader loadDirectory() {
        try {
            return new StoreLoader(disk, IdentityFiles.readIdentity(disk), settings);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
