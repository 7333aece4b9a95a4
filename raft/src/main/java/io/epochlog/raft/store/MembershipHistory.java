package io.epochlog.raft.store;

import io.epochlog.raft.common.FileRecord;
import io.epochlog.raft.common.Membership;
import io.epochlog.raft.common.RecoveredState;
import io.epochlog.raft.common.Snapshot;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The membership at each index of the local log, from its snapshot on. Confined to the state thread. */
public final class MembershipHistory {
    private final Membership initialMembership;
    private final AsyncStore store;
    private final NavigableMap<Long, Membership> membershipsByIndex = new TreeMap<>();
    private int unsyncedChangeCount;

    public MembershipHistory(RecoveredState recovered, AsyncStore store) {
        this.store = store;
        initialMembership = recovered.initialMembership();
        membershipsByIndex.put(0L, recovered.getSnapshotMembership());
        recovered.entries().forEach(this::recordEntry);
    }

    public Membership getLatest() {
        return membershipsByIndex.lastEntry().getValue();
    }

    public long getLatestIndex() {
        return membershipsByIndex.lastKey();
    }

    public boolean isLatestDurable() {
        return unsyncedChangeCount == 0;
    }

    public Membership getAtIndex(long index) {
        return Objects.requireNonNull(membershipsByIndex.floorEntry(index)).getValue();
    }

    /** Call after queueing the write of {@code entry}, which replaces the entries from its index on. */
    public void recordEntry(FileRecord.Entry entry) {
        long index = entry.position().index();
        if (index <= getLatestIndex()) {
            membershipsByIndex.tailMap(index, true).clear();
        }
        if (entry.membership() != null) {
            putMembership(index, entry.membership());
        }
    }

    /** Call after queueing the write of {@code snapshot}, which replaces the log. */
    public void recordSnapshot(Snapshot snapshot) {
        membershipsByIndex.clear();
        putMembership(0, Objects.requireNonNullElse(snapshot.membership(), initialMembership));
    }

    /** Returns null if a snapshot file can omit {@code membership}, and so keep the format of feature version 1. */
    public @Nullable Membership toStoredForm(@Nullable Membership membership) {
        return membership != null && (membership.isLarge() || !membership.hasSameIds(initialMembership))
                ? membership
                : null;
    }

    private void putMembership(long index, Membership membership) {
        membershipsByIndex.put(index, membership);
        unsyncedChangeCount++;
        store.runWhenDurable(() -> unsyncedChangeCount--);
    }
}
