package io.epochlog.broker;

import io.epochlog.controller.client.BrokerDiskStatus;
import io.epochlog.metadata.disk.HiddenDataReport;
import io.epochlog.metadata.disk.StoreStatus;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.ActiveClock;
import io.epochlog.runtime.EventLoop;
import io.epochlog.storage.api.LogStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The state of all stores and loops, for heartbeats and health checks. Confined to the thread of shard 0. */
final class ShardHealth implements BrokerDiskStatus {
    /** Shard 0 first saw {@code status} at {@code activeMs}. */
    private record Observation(BrokerShard.Status status, long activeMs) {}

    private final LogStore firstStore;
    private final Supplier<HiddenDataReport> firstHiddenData;
    private final ActiveClock clock;
    private final Map<Integer, Observation> observations = new TreeMap<>();

    /** {@code tickIntervalMs} is at least the interval at which the shards renew their status. */
    ShardHealth(EventLoop loop, LogStore firstStore, Supplier<HiddenDataReport> firstHiddenData, long tickIntervalMs) {
        this.firstHiddenData = firstHiddenData;
        this.firstStore = firstStore;
        clock = new ActiveClock(loop, tickIntervalMs);
    }

    /** A pause of the whole process is not the stall of a shard, so silence is measured in active time. */
    void observeShards(ShardSet shards) {
        clock.recordTick();
        shards.getShards()
                .tailMap(1)
                .forEach((shardIndex, shard) -> observations.merge(
                        shardIndex,
                        new Observation(shard.getStatus(), clock.getActiveMs()),
                        (previous, current) -> previous.status().equals(current.status()) ? previous : current));
    }

    @Override
    public WalPosition getDurableWalPosition() {
        return firstStore.getDurableWalPosition();
    }

    @Override
    public boolean isDiskFull() {
        return firstStore.isDiskFull();
    }

    @Override
    public long getAppendStallMs() {
        return Math.max(
                firstStore.getAppendStallMs(),
                findMaximum(observation -> observation.status().appendStallMs() + getSilenceMs(observation)));
    }

    @Override
    public Map<Integer, StoreStatus> getFurtherStores() {
        Map<Integer, StoreStatus> stores = new TreeMap<>();
        observations.forEach((shardIndex, observation) ->
                stores.put(shardIndex, observation.status().store()));
        return stores;
    }

    @Override
    public boolean isFurtherShardSaturated() {
        return observations.values().stream()
                .anyMatch(observation -> observation.status().saturated());
    }

    @Override
    public long getFurtherFetchDelayMs() {
        return findMaximum(observation -> observation.status().fetchDelayMs());
    }

    @Override
    public List<Integer> listLowSpaceShardIndexes() {
        return Stream.concat(
                        firstStore.isSpaceLow() ? Stream.of(0) : Stream.empty(),
                        observations.entrySet().stream()
                                .filter(entry -> entry.getValue().status().spaceLow())
                                .map(Map.Entry::getKey))
                .toList();
    }

    @Override
    public HiddenDataReport getHiddenDataReport() {
        return observations.values().stream()
                .map(observation -> observation.status().hiddenData())
                .reduce(firstHiddenData.get(), HiddenDataReport::mergeWith);
    }

    boolean isAnyDiskFull() {
        return isDiskFull() || getFurtherStores().values().stream().anyMatch(StoreStatus::diskFull);
    }

    /** Returns for how long the loop of some shard above 0 has run no timer. */
    long getLoopStallMs() {
        return findMaximum(this::getSilenceMs);
    }

    private long getSilenceMs(Observation observation) {
        return clock.getActiveMs() - observation.activeMs();
    }

    private long findMaximum(ToLongFunction<Observation> value) {
        return observations.values().stream().mapToLong(value).max().orElse(0);
    }
}
