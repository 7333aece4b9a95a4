package io.epochlog.groups.partition;

import io.epochlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;

/**
 * The groups of the offsets partitions that this broker has just unloaded. A client lists groups by asking every broker, and
 * can reach a partition's next leader before a move and its previous leader afterwards. Confined to the group thread.
 */
final class UnloadedGroups {
    static final long RETENTION_MS = 2_000;

    private final EventLoop loop;
    private final Deque<Listing> listings = new ArrayDeque<>();

    private record Listing(int partitionIndex, long expiryMs, List<ListedGroup> groups) {}

    UnloadedGroups(EventLoop loop) {
        this.loop = loop;
    }

    void addPartition(int partitionIndex, List<ListedGroup> groups) {
        long expiryMs = loop.getMonotonicMs() + RETENTION_MS;
        listings.add(new Listing(partitionIndex, expiryMs, groups));
        loop.scheduleMs(RETENTION_MS, () -> listings.removeIf(listing -> listing.expiryMs() <= expiryMs));
    }

    void removePartition(int partitionIndex) {
        listings.removeIf(listing -> listing.partitionIndex() == partitionIndex);
    }

    /** Returns {@code loadedGroups}, followed by the unloaded groups that it lacks. */
    List<ListedGroup> completeListing(List<ListedGroup> loadedGroups) {
        Set<String> groupIds = loadedGroups.stream().map(ListedGroup::groupId).collect(Collectors.toSet());
        return Stream.concat(
                        loadedGroups.stream(),
                        listings.stream()
                                .flatMap(listing -> listing.groups().stream())
                                .filter(group -> !groupIds.contains(group.groupId())))
                .toList();
    }
}
