package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Timer;
import io.epochlog.storage.api.ProducerBlocksRequest;
import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.api.RepairPeers;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.api.SnapshotCopy;
import io.epochlog.storage.common.ScrubSettings;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Stores with the same committed log on one simulation, which repair each other without a network. */
public final class ReplicatedStores {
    public final List<StoreFixture> stores = new ArrayList<>();
    public final List<ByteBuffer> batches = new ArrayList<>();

    /** The indexes of the stores that the others consider dead. */
    public final Set<Integer> unreachableIndexes = new HashSet<>();

    ScrubSettings scrubSettings = ScrubSettings.DEFAULTS;
    public boolean discardsSuffix;

    public ReplicatedStores(long seed, int storeCount, StorageSettings settings) {
        this(seed, storeCount, settings, FeatureVersion.LATEST);
    }

    public ReplicatedStores(long seed, int storeCount, StorageSettings settings, int featureVersion) {
        Simulation simulation = new Simulation(seed);
        for (int index = 0; index < storeCount; index++) {
            StoreFixture fixture = new StoreFixture(simulation, index, settings);
            fixture.featureVersion = featureVersion;
            fixture.openStore();
            stores.add(fixture);
        }
    }

    /** Returns three stores whose batches are only in segments, several to a chunk. */
    public static ReplicatedStores createCheckpointed(long seed, int batchCount) {
        ReplicatedStores replicas = new ReplicatedStores(seed, 3, StorageSettings.TINY);
        replicas.commitEpoch(1, batchCount / 2, 40);
        replicas.commitEpoch(2, batchCount, 40);
        replicas.evictCaches();
        return replicas;
    }

    public StoreFixture getStore(int index) {
        return stores.get(index);
    }

    public void commitEpoch(int epoch, long endOffset, int valueBytes) {
        List<ByteBuffer> appended = List.of();
        for (StoreFixture fixture : stores) {
            appended = fixture.appendEpoch(epoch, endOffset, valueBytes);
            fixture.getLog().advanceHighWatermark(endOffset);
            fixture.awaitDurable();
        }
        batches.addAll(appended);
    }

    public void evictCaches() {
        stores.forEach(StoreFixture::forceCheckpoint);
        restartAll();
    }

    public void restartAll() {
        IntStream.range(0, stores.size()).forEach(this::restartStore);
    }

    /** Restarts the store after a power loss, with repairs and the scrub running. */
    public void restartStore(int index) {
        boolean wasReachable = unreachableIndexes.add(index);
        getStore(index).restartAfterPowerLoss();
        startRepairs(index);
        if (wasReachable) {
            unreachableIndexes.remove(index);
        }
    }

    void startRepairs(int index) {
        getStore(index)
                .store
                .startRepairs(
                        new Peers(index), scrubSettings, getStore(index).node.getMetrics());
    }

    /** A position in a file. */
    public record Location(String path, int position) {}

    /** Finds the stored bytes of a batch in the files that end in {@code suffix}. */
    public Location findBatch(int index, int offset, String suffix) throws IOException {
        ByteBuffer batch = batches.get(offset);
        for (String path : getStore(index).listFiles(suffix)) {
            ByteBuffer content = getStore(index).disk.readFile(path);
            for (int position = 0; position + batch.limit() <= content.limit(); position++) {
                if (content.slice(position, batch.limit()).equals(batch)) {
                    return new Location(path, position);
                }
            }
        }
        throw new AssertionError("no file with suffix=" + suffix + " holds the batch at offset=" + offset);
    }

    /** Flips a bit, counted from the start of a batch in its segment. */
    public void flipBit(int index, int offset, int bitIndex) throws IOException {
        Location location = findBatch(index, offset, ".segment");
        getStore(index).disk.flipBit(location.path(), location.position() * 8L + bitIndex);
    }

    /** Flips two neighboring bits, which no checksum can locate. */
    public void flipTwoBits(int index, int offset, int bitIndex) throws IOException {
        Location location = findBatch(index, offset, ".segment");
        getStore(index).disk.flipBit(location.path(), location.position() * 8L + bitIndex);
        getStore(index).disk.flipBit(location.path(), location.position() * 8L + (bitIndex ^ 1));
    }

    public RepairSource connectToStore(int ownIndex, int sourceIndex) {
        return new Peers(ownIndex).findSource(sourceIndex);
    }

    public long countDamagedRanges(int index) {
        return getStore(index).node.getMetrics().readGauge("storage_damaged_ranges");
    }

    /** Reads the log until it is complete. Every attempt must return a prefix of the right batches. */
    public void awaitIntactLog(int index) {
        StoreFixture fixture = getStore(index);
        List<ByteBuffer> expected = batches.subList((int) fixture.getLog().getLogStartOffset(), batches.size());
        List<ByteBuffer> actual = List.of();
        for (int attempt = 0;
                attempt < 300 && (actual.size() < expected.size() || countDamagedRanges(index) > 0);
                attempt++) {
            actual = fixture.readLog(fixture.getLog());
            assertThat(actual).isEqualTo(expected.subList(0, actual.size()));
            fixture.simulation.runForMs(50);
            fixture.waitUntil(() -> true);
        }
        assertThat(actual).hasSameSizeAs(expected);
        assertThat(countDamagedRanges(index)).isZero();
        assertThat(fixture.store.getDiskReport().damagedPartitions()).isEmpty();
        assertThat(fixture.store.getDiskReport().allPartitionsDamaged()).isFalse();
    }

    public void awaitIntactLogs() {
        IntStream.range(0, stores.size()).forEach(this::awaitIntactLog);
    }

    private final class Peers implements RepairPeers {
        private final int ownIndex;

        Peers(int ownIndex) {
            this.ownIndex = ownIndex;
        }

        @Override
        public List<Integer> listLivePeers(PartitionId partitionId) {
            return IntStream.range(0, stores.size())
                    .filter(index -> index != ownIndex && !unreachableIndexes.contains(index))
                    .boxed()
                    .toList();
        }

        @Override
        public boolean includesAllPeers(PartitionId partitionId, List<Integer> brokerIds) {
            return brokerIds.size() == stores.size() - 1;
        }

        @Override
        public RepairSource findSource(int brokerId) {
            return new RepairSource() {
                @Override
                public void readRange(RangeRequest request, Consumer<@Nullable RangeCopy> callback) {
                    getStore(brokerId).store.getRepairSource().readRange(request, addTimeout(callback));
                }

                @Override
                public void readSnapshot(
                        PartitionId partitionId, long logStartOffset, Consumer<@Nullable SnapshotCopy> callback) {
                    getStore(brokerId)
                            .store
                            .getRepairSource()
                            .readSnapshot(partitionId, logStartOffset, addTimeout(callback));
                }

                @Override
                public void readProducerBlocks(ProducerBlocksRequest request, Consumer<@Nullable ByteBuffer> callback) {
                    getStore(brokerId).store.getRepairSource().readProducerBlocks(request, addTimeout(callback));
                }
            };
        }

        @Override
        public boolean mustDiscardSuffix(PartitionId partitionId, int batchEpoch, List<Integer> lackingBrokerIds) {
            return discardsSuffix;
        }

        private <T> Consumer<@Nullable T> addTimeout(Consumer<@Nullable T> callback) {
            EventLoop loop = getStore(ownIndex).loop;
            Timer timer = loop.scheduleMs(1_000, () -> callback.accept(null));
            return result -> {
                timer.cancel();
                loop.execute(() -> callback.accept(result));
            };
        }
    }
}
