package io.epochlog.controller.balance;

import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Moves leadership away from draining and slow brokers in a few rounds. A partition is unavailable for as long as its whole round
 * takes, which is proportional to the round's size. Confined to the state thread.
 */
public final class BrokerDrainer {
    private static final int INITIAL_MOVE_COUNT = 16;
    private static final int MAX_MOVE_COUNT = 160;

    /** A broker can stay drained for hours, and each round scans its replicas. */
    private static final long IDLE_INTERVAL_MS = 500;

    /** A busy broker needs this long for the connections, lookups and retries of one small round. */
    private static final long BUSY_ROUND_PAUSE_MS = 300;

    private static final long BUSY_EXPIRY_MS = 1_000;

    /** Leaves a stopping broker time to move any remaining leaderships in large rounds. */
    private static final long MAX_PACED_MS = 5_000;

    private final LeaderElections elections;
    private final LongSupplier clockMs;
    private final Map<BrokerIncarnation, Drain> drains = new HashMap<>();
    private long busyEndMs;

    public BrokerDrainer(LeaderElections elections, LongSupplier clockMs) {
        this.elections = elections;
        this.clockMs = clockMs;
    }

    /** Notes that some broker has little CPU time to spare. */
    public void recordBusyBroker() {
        busyEndMs = clockMs.getAsLong() + BUSY_EXPIRY_MS;
    }

    public void runRound(WriteBatch batch) {
        List<BrokerIncarnation> brokers = batch.getImage().getBrokers().stream()
                .filter(broker -> broker.live() && !broker.acceptsLeadership())
                .map(BrokerState::identity)
                .toList();
        drains.keySet().retainAll(brokers);
        brokers.forEach(broker -> drains.computeIfAbsent(broker, Drain::new).moveLeaderships(batch));
    }

    private final class Drain {
        private final BrokerIncarnation broker;
        private final MoveWindow window = new MoveWindow(INITIAL_MOVE_COUNT, MAX_MOVE_COUNT, /* growthDivisor= */ 1);
        private final long pacingEndMs = clockMs.getAsLong() + MAX_PACED_MS;
        private long nextRoundMs;

        Drain(BrokerIncarnation broker) {
            this.broker = broker;
        }

        void moveLeaderships(WriteBatch batch) {
            long nowMs = clockMs.getAsLong();
            if (nowMs < nextRoundMs) {
                return;
            }
            window.beginRound(batch);
            // The clients of a slow broker are already waiting, so its drain is never paced.
            boolean paced = nowMs < Math.min(busyEndMs, pacingEndMs)
                    && !batch.getImage().isSlow(broker);
            if (paced) {
                window.shrinkRound();
            }
            for (PartitionId partitionId :
                    batch.getState().getPartitionIndex().getLoad(broker.brokerId()).partitions().stream()
                            .filter(id -> broker.equals(batch.getPartition(id).leader()))
                            .sorted()
                            .toList()) {
                if (!window.canMoveWithTopic(partitionId)) {
                    return;
                }
                if (elections.drainLeadership(batch, partitionId)) {
                    window.recordMove(partitionId);
                    nextRoundMs = paced ? nowMs + BUSY_ROUND_PAUSE_MS : nowMs;
                }
            }
            nextRoundMs = nowMs + IDLE_INTERVAL_MS;
        }
    }
}
