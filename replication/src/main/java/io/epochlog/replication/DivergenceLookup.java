package io.epochlog.replication;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.storage.PartitionLog;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * P3: finds where a consumer's records stop agreeing with a leader's log. If the log lacks the consumer's epoch, the
 * answer needs that epoch's ancestors, which only the controller knows (H24).
 */
final class DivergenceLookup {
    private final ReplicationContext context;
    private final Leader leader;
    private final int consumerEpoch;
    private final Consumer<@Nullable LogPosition> callback;

    DivergenceLookup(
            ReplicationContext context, Leader leader, int consumerEpoch, Consumer<@Nullable LogPosition> callback) {
        this.context = context;
        this.leader = leader;
        this.consumerEpoch = consumerEpoch;
        this.callback = callback;
    }

    void start() {
        LogPosition epochEnd = findEpochEnd(consumerEpoch);
        if (epochEnd.epoch() == consumerEpoch) {
            completeLookup(epochEnd);
        } else {
            context.metrics().lineageLookups.increment();
            requestLineage(consumerEpoch);
        }
    }

    private void requestLineage(int epoch) {
        context.controller()
                .sendRequest(new ControllerRequest.GetLineage(leader.getPartitionId(), epoch), 1_000, reply -> {
                    if (leader.isServing() && reply instanceof ControllerReply.Lineage(List<LineageEntry> entries)) {
                        searchLineage(epoch, entries);
                    } else {
                        callback.accept(null);
                    }
                });
    }

    private void searchLineage(int epoch, List<LineageEntry> entries) {
        if (entries.isEmpty()) {
            // The epoch never started, so no record carries it: it only bounds the consumer's true epoch.
            completeLookup(findEpochEnd(epoch));
            return;
        }
        for (LineageEntry entry : entries) {
            LogPosition parentEnd = findEpochEnd(entry.parentEpoch());
            if (parentEnd.epoch() == entry.parentEpoch()) {
                completeLookup(new LogPosition(parentEnd.epoch(), Math.min(parentEnd.offset(), entry.startOffset())));
                return;
            }
        }
        requestLineage(entries.getLast().parentEpoch());
    }

    /** Stock clients skip to the log end on epoch -1, so "nothing in common" is reported as an empty first epoch. */
    private void completeLookup(LogPosition divergence) {
        callback.accept(divergence.epoch() >= 0 ? divergence : new LogPosition(Math.max(0, consumerEpoch), 0));
    }

    private LogPosition findEpochEnd(int epoch) {
        PartitionLog log = leader.getLog();
        return log.getEpochHistory().findEpochEnd(epoch, log.getLogEndOffset());
    }
}
