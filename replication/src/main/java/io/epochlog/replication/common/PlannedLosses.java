package io.epochlog.replication.common;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * R2: a recorded ISR member empties its log only after a registration has named that log as lost. Otherwise an election
 * would take the empty log for one with every committed record. Confined to the state thread.
 */
public final class PlannedLosses {
    private final EventLoop loop;
    private final Set<PartitionId> unreportedIds = new TreeSet<>();
    private final Map<PartitionId, Long> reportingIncarnations = new HashMap<>();
    private Runnable registrationTask = () -> {};

    public PlannedLosses(EventLoop loop) {
        this.loop = loop;
    }

    /** Sets the task that ends the incarnation and registers the next. */
    public void setRegistrationTask(Runnable task) {
        registrationTask = task;
    }

    /** Returns {@code report} with the logs that wait to be emptied. Call between two incarnations. */
    public DiskReport addToReport(DiskReport report) {
        return new DiskReport(
                report.clusterId(),
                report.directoryId(),
                report.walPosition(),
                report.metadataIndex(),
                report.allPartitionsDamaged(),
                Stream.concat(report.damagedPartitions().stream(), unreportedIds.stream())
                        .distinct()
                        .toList(),
                report.provenProcessIds(),
                report.activation(),
                report.behindProof());
    }

    public void recordRegistration(BrokerIncarnation identity) {
        unreportedIds.forEach(partitionId -> reportingIncarnations.put(partitionId, identity.incarnation()));
        unreportedIds.clear();
    }

    /**
     * Returns whether the log may be emptied now, and otherwise has the broker register again.
     *
     * @param isrMember this broker's pair in the recorded ISR, or null
     */
    public boolean requestLoss(PartitionId partitionId, @Nullable BrokerIncarnation isrMember) {
        Long incarnation = reportingIncarnations.remove(partitionId);
        if (isrMember == null || (incarnation != null && incarnation > isrMember.incarnation())) {
            return true;
        }
        if (unreportedIds.isEmpty()) {
            loop.execute(registrationTask);
        }
        unreportedIds.add(partitionId);
        return false;
    }
}
