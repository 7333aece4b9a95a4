package io.epochlog.broker;

import io.epochlog.controller.client.ControllerClient;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ClientLoadReport;
import io.epochlog.runtime.EventLoop;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Frees connections on a full broker, and sends the {@link ClientLoadReport}. Confined to the thread of shard 0. */
final class ClientLoadMonitor {
    /** Exceeds the longest default reconnect backoff, librdkafka's 10 s. A later refusal begins a new series. */
    private static final long MAX_REFUSAL_INTERVAL_MS = 15_000;

    /** Each refusal in a series of this duration is reported for {@link #REFUSAL_HOLD_MS}. */
    private static final long MIN_REFUSAL_SERIES_MS = 5_000;

    /** Covers the consecutive reviews that the controller needs before it sheds leaderships. */
    private static final long REFUSAL_HOLD_MS = 8_000;

    private final EventLoop loop;
    private final ControllerClient controller;
    private final ShardSet shards;
    private final long startMs;
    private Map<PartitionId, Integer> memberCounts = Map.of();
    private boolean countPending;
    private boolean connectionsRefused;
    private long firstRefusalMs;
    private long lastRefusalMs = Long.MIN_VALUE / 2;
    private long refusalHoldEndMs = Long.MIN_VALUE;
    private long waitSumMs;
    private int sampleCount;

    ClientLoadMonitor(EventLoop loop, ControllerClient controller, ShardSet shards) {
        this.loop = loop;
        this.controller = controller;
        this.shards = shards;
        startMs = loop.getMonotonicMs();
    }

    /** Call once all shards exist. */
    void startReports(long sampleIntervalMs) {
        loop.repeatEveryMs(sampleIntervalMs, () -> {
            waitSumMs += shards.getShards().tailMap(1).values().stream()
                    .mapToLong(shard -> shard.getStatus().responseWaitMs())
                    .reduce(shards.getShard(0).getKafkaApi().getResponseWaitMs(), Math::max);
            sampleCount++;
        });
        loop.repeatEveryMs(ClientLoadReport.INTERVAL_MS, this::sendReport);
    }

    /** See {@link BrokerNode#evictIdleConnection}. */
    boolean evictIdleConnection(List<String> principals) {
        boolean evicted = shards.getShard(0).getKafkaApi().evictIdleSession(principals);
        if (!evicted) {
            evictOnNextShard(shards.getShards().tailMap(1).values().iterator(), principals);
        }
        return evicted;
    }

    private void recordRefusal() {
        long nowMs = loop.getMonotonicMs();
        if (nowMs - lastRefusalMs > MAX_REFUSAL_INTERVAL_MS) {
            firstRefusalMs = nowMs;
        }
        if (nowMs - firstRefusalMs >= MIN_REFUSAL_SERIES_MS) {
            refusalHoldEndMs = nowMs + REFUSAL_HOLD_MS;
        }
        lastRefusalMs = nowMs;
        connectionsRefused = true;
    }

    private void evictOnNextShard(Iterator<BrokerShard> remainingShards, List<String> principals) {
        if (!remainingShards.hasNext()) {
            recordRefusal();
            return;
        }
        BrokerShard shard = remainingShards.next();
        shard.getRuntime().loop().execute(() -> {
            if (!shard.getKafkaApi().evictIdleSession(principals)) {
                loop.execute(() -> evictOnNextShard(remainingShards, principals));
            }
        });
    }

    /** The report has the previous member counts, because the group thread can be busy for seconds. */
    private void sendReport() {
        ClientLoadReport report = new ClientLoadReport(
                waitSumMs / Math.max(1, sampleCount),
                connectionsRefused,
                memberCounts,
                loop.getMonotonicMs() - startMs);
        if (!report.isNegligible()) {
            controller.sendClientLoadReport(report);
        }
        waitSumMs = 0;
        sampleCount = 0;
        connectionsRefused = loop.getMonotonicMs() < refusalHoldEndMs;
        if (!countPending) {
            countPending = true;
            shards.getShard(0).countGroupMembers(counts -> {
                memberCounts = counts;
                countPending = false;
            });
        }
    }
}
