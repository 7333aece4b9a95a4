package io.epochlog.bench.workload;

import java.util.Locale;

/** A fault to inject {@code atSeconds} after the warm-up. Broker indexes start at 0, in node ID order. */
public record Fault(double atSeconds, Action action, int brokerIndex) {
    /** What happens to the broker. Every restart first kills the broker if it is running. */
    public enum Action {
        KILL,
        STOP,
        RESTART,
        PAUSE,
        RESUME,
        WIPE_RESTART,
        SNAPSHOT_DISK,
        ROLLBACK_RESTART,
        DRAIN,

        /** Adds a broker and rebalances the cluster. The broker index has no effect. */
        REBALANCE
    }

    boolean beginsOutage() {
        return action == Action.KILL || action == Action.STOP || action == Action.PAUSE;
    }

    /** Returns a label such as {@code kill broker 0}. */
    public String describe() {
        return action.name().toLowerCase(Locale.ROOT) + " broker " + brokerIndex;
    }
}
