package io.epochlog.controller.client;

import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.disk.DiskReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * R16: turns the losses that a registration has revealed into {@link LostLogs}. A log store forgets its damage once the
 * registration completes, so the flags must be durable before. Confined to the state thread.
 */
final class LossFlagger {
    private final int brokerId;
    private final MetadataStore store;
    private final ControllerChannel controller;
    private final boolean firstDiskLost;
    private final boolean newBroker;
    private final Set<Integer> lostShardIndexes = new TreeSet<>();
    private final List<PartitionId> damagedIds = new ArrayList<>();
    private final long registrationIndex;
    private boolean started;
    private boolean complete;

    LossFlagger(
            int brokerId,
            MetadataStore store,
            ControllerChannel controller,
            ControllerMessage.Registered registered,
            Map<Integer, DiskReport> reports) {
        this.brokerId = brokerId;
        this.store = store;
        this.controller = controller;
        registrationIndex = registered.imageIndex();
        reports.forEach((shardIndex, report) -> {
            long lossIncarnation = shardIndex == 0
                    ? registered.diskLossIncarnation()
                    : registered.furtherDiskLossIncarnations().getOrDefault(shardIndex, 0L);
            if (report.clusterId() == null
                    || lossIncarnation > report.walPosition().incarnation()) {
                lostShardIndexes.add(shardIndex);
            }
            damagedIds.addAll(report.damagedPartitions());
        });
        // The flags of all shards are on that disk.
        firstDiskLost = lostShardIndexes.contains(0);
        newBroker = isFirstRegistration(registered, reports.values());
    }

    /**
     * A store counts as lost in a generation's first incarnation only if it is damaged, or if the controllers have no record of its
     * broker.
     */
    private static boolean isFirstRegistration(
            ControllerMessage.Registered registered, Collection<DiskReport> reports) {
        int generation = Generations.extractFromIndex(registered.imageIndex());
        return registered.incarnation() == Generations.getRecoveredIncarnation(generation) + 1
                && registered.diskLossIncarnation() == registered.incarnation()
                && reports.stream().allMatch(report -> report.clusterId() == null && !report.allPartitionsDamaged());
    }

    /** Returns whether the metadata had no record of this broker, which therefore has lost no log that it is assigned. */
    boolean isNewBroker() {
        return newBroker;
    }

    boolean isComplete() {
        return complete;
    }

    /** Call after the registration and after each image. {@code onComplete} runs once, possibly inside the call. */
    void flagLosses(Runnable onComplete) {
        if (started) {
            return;
        }
        if (firstDiskLost || lostShardIndexes.isEmpty()) {
            started = true;
            writeFlags(onComplete);
        } else if (controller.getImage().getIndex() >= registrationIndex) {
            started = true;
            damagedIds.addAll(LostLogs.listPartitions(
                    controller.getImage(), partition -> lostShardIndexes.contains(partition.getShardIndex(brokerId))));
            // Until then a recovery can bring back a replica that this image has taken off a lost shard.
            controller.awaitStableMetadata(() -> writeFlags(onComplete));
        }
    }

    private void writeFlags(Runnable onComplete) {
        Runnable completion = () -> {
            complete = true;
            onComplete.run();
        };
        if (firstDiskLost || !damagedIds.isEmpty()) {
            store.putLostLogs(store.getLostLogs().addLosses(firstDiskLost, damagedIds));
            store.awaitDurable(completion);
        } else {
            completion.run();
        }
    }
}
