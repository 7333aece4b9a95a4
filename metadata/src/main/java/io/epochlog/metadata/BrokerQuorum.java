package io.epochlog.metadata;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * R16: the brokers whose copies of the metadata form a majority. While the members change, a majority is needed of both
 * the old and the new ones, so that brokers with an old image cannot recover without learning of the new members.
 *
 * @param previousMemberIds the members before the change in progress; otherwise empty
 * @param barrier the barrier that ends the change once it is stable
 */
public record BrokerQuorum(List<Integer> memberIds, List<Integer> previousMemberIds, long barrier) {
    public static final BrokerQuorum EMPTY = new BrokerQuorum(List.of(), List.of(), 0);

    /** Returns true if there are no members. */
    public boolean hasMajority(IntPredicate isCounted) {
        return isMajorityOf(memberIds, isCounted) && isMajorityOf(previousMemberIds, isCounted);
    }

    /**
     * Like {@link #hasMajority}, but half of the members suffice if all others have empty disks. Every majority includes one of
     * that half, so it has seen each stable barrier, and no further member could add evidence.
     */
    public boolean isConfirmedBy(IntPredicate isConfirming, IntPredicate hasEmptyDisk) {
        IntPredicate hasReported = isConfirming.or(hasEmptyDisk);
        boolean confirmedByMembers = isMajorityOf(memberIds, isConfirming)
                || (!isMajorityOf(memberIds, isConfirming.negate())
                        && memberIds.stream().allMatch(hasReported::test));
        // The present members cover every later barrier. Before the first members, the previous ones may have no image.
        boolean confirmedByPreviousMembers = isMajorityOf(previousMemberIds, isConfirming)
                || (previousMemberIds.stream().anyMatch(isConfirming::test)
                        && previousMemberIds.stream().allMatch(hasReported::test));
        return confirmedByMembers && confirmedByPreviousMembers;
    }

    /** Returns the present and the previous members, in ascending order. */
    public List<Integer> listBrokerIds() {
        return Stream.concat(memberIds.stream(), previousMemberIds.stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns this quorum or, before the first members have joined, one of all {@code brokerIds}. */
    public BrokerQuorum withDefaultMembers(List<Integer> brokerIds) {
        return memberIds.isEmpty() ? new BrokerQuorum(brokerIds, List.of(), barrier) : this;
    }

    /** Removes members at once, which is safe only if their disks take part in no recovery. */
    public BrokerQuorum removeMembers(IntPredicate isLost) {
        return new BrokerQuorum(
                memberIds.stream().filter(id -> !isLost.test(id)).toList(),
                previousMemberIds.stream().filter(id -> !isLost.test(id)).toList(),
                barrier);
    }

    private static boolean isMajorityOf(List<Integer> brokerIds, IntPredicate isCounted) {
        return brokerIds.isEmpty()
                || 2 * brokerIds.stream().filter(isCounted::test).count() > brokerIds.size();
    }
}
