package io.epochlog.controller.state;

import io.epochlog.controller.state.ControllerRecord.AddChange;
import io.epochlog.controller.state.ControllerRecord.AddUnknownChanges;
import io.epochlog.metadata.control.RequestOrigin;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.OrderedPMap;

/** The latest administrative change of each resource, for a bounded number of resources (R15). Immutable. */
public final class RecentChanges {
    /** The connection ID of a change that counts as foreign for every connection. */
    public static final long NO_CONNECTION = 0;

    static final int MAX_RESOURCE_COUNT = 10_000;
    private static final AddUnknownChanges NONE = new AddUnknownChanges(NO_CONNECTION, -1);
    static final RecentChanges EMPTY = new RecentChanges(OrderedPMap.empty(), OrderedPMap.empty(), NONE, NONE);

    /** By resource hash, oldest first. */
    private final OrderedPMap<UUID, AddChange> changes;

    /** Like {@code changes}, but evicted without a trace, because one client call can exceed the limit over several connections. */
    private final OrderedPMap<UUID, AddChange> logStartChanges;

    private final AddUnknownChanges lastUnknown;
    /** The latest of another connection than that of {@code lastUnknown}, so that no connection conflicts with itself. */
    private final AddUnknownChanges previousUnknown;

    private RecentChanges(
            OrderedPMap<UUID, AddChange> changes,
            OrderedPMap<UUID, AddChange> logStartChanges,
            AddUnknownChanges lastUnknown,
            AddUnknownChanges previousUnknown) {
        this.changes = changes;
        this.logStartChanges = logStartChanges;
        this.lastUnknown = lastUnknown;
        this.previousUnknown = previousUnknown;
    }

    /** Marks a name-based {@code resourceHash}, whose upper half is never 0, as that of a partition's log start. */
    public static UUID createLogStartHash(UUID resourceHash) {
        return new UUID(0, resourceHash.getLeastSignificantBits());
    }

    /** Returns the resource's latest change, if another connection made it while that of {@code origin} existed. */
    public @Nullable AddChange findConcurrentChange(UUID resourceHash, RequestOrigin origin) {
        AddChange change = (isLogStartHash(resourceHash) ? logStartChanges : changes).get(resourceHash);
        return change != null && isConcurrent(change.connectionId(), change.previousIndex(), origin) ? change : null;
    }

    /** Returns whether {@link #findConcurrentChange} can miss a change. */
    public boolean hasUnknownChanges(RequestOrigin origin) {
        return Stream.of(lastUnknown, previousUnknown)
                .anyMatch(unknown -> unknown.previousIndex() >= origin.checkedImageIndex()
                        && isConcurrent(unknown.connectionId(), unknown.previousIndex(), origin));
    }

    RecentChanges addChange(AddChange change) {
        if (isLogStartHash(change.resourceHash())) {
            return addLogStartChange(change);
        }
        OrderedPMap<UUID, AddChange> newChanges =
                changes.minus(change.resourceHash()).plus(change.resourceHash(), change);
        if (newChanges.size() <= MAX_RESOURCE_COUNT) {
            return new RecentChanges(newChanges, logStartChanges, lastUnknown, previousUnknown);
        }
        AddChange oldest = newChanges.values().iterator().next();
        return new RecentChanges(newChanges.minus(oldest.resourceHash()), logStartChanges, lastUnknown, previousUnknown)
                .addUnknownChanges(new AddUnknownChanges(oldest.connectionId(), oldest.previousIndex()));
    }

    RecentChanges addUnknownChanges(AddUnknownChanges added) {
        boolean sameConnection = added.connectionId() == lastUnknown.connectionId();
        if (added.previousIndex() >= lastUnknown.previousIndex()) {
            return new RecentChanges(changes, logStartChanges, added, sameConnection ? previousUnknown : lastUnknown);
        }
        return sameConnection || added.previousIndex() <= previousUnknown.previousIndex()
                ? this
                : new RecentChanges(changes, logStartChanges, lastUnknown, added);
    }

    void addRecords(List<ControllerRecord> records) {
        records.add(previousUnknown);
        records.add(lastUnknown);
        records.addAll(changes.values());
        records.addAll(logStartChanges.values());
    }

    private RecentChanges addLogStartChange(AddChange change) {
        OrderedPMap<UUID, AddChange> newChanges =
                logStartChanges.minus(change.resourceHash()).plus(change.resourceHash(), change);
        if (newChanges.size() > MAX_RESOURCE_COUNT) {
            newChanges = newChanges.minus(newChanges.keySet().iterator().next());
        }
        return new RecentChanges(changes, newChanges, lastUnknown, previousUnknown);
    }

    private static boolean isLogStartHash(UUID resourceHash) {
        return resourceHash.getMostSignificantBits() == 0;
    }

    private static boolean isConcurrent(long connectionId, long previousIndex, RequestOrigin origin) {
        return connectionId != origin.connectionId() && previousIndex >= origin.imageIndex();
    }
}
