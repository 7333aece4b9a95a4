package io.epochlog.groups;

import io.epochlog.groups.api.LargeListing;
import io.epochlog.groups.partition.EncodedGroups;
import io.epochlog.runtime.codec.WireReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.ListGroupsRequestData;

/** Decodes and filters the groups that {@link ClusterListing} has gathered. Confined to the state thread. */
final class GatheredListing extends LargeListing {
    private final Queue<WireReader> blockReaders = new ArrayDeque<>();
    private final Predicate<String> stateFilter;
    private final Predicate<String> typeFilter;
    private final ListingMemory.Account account;

    GatheredListing(ListGroupsRequestData request, List<EncodedGroups> parts, ListingMemory.Account account) {
        parts.forEach(part -> blockReaders.addAll(part.createBlockReaders()));
        stateFilter = createFilter(request.statesFilter());
        typeFilter = createFilter(request.typesFilter());
        this.account = account;
    }

    @Override
    public boolean hasUnreadGroups() {
        return !blockReaders.isEmpty();
    }

    @Override
    public List<ListedGroup> readGroups(int maxGroupCount) {
        List<ListedGroup> groups = new ArrayList<>();
        for (int count = 0; count < maxGroupCount && hasUnreadGroups(); count++) {
            ListedGroup group = EncodedGroups.readGroup(blockReaders.element());
            if (!blockReaders.element().hasRemaining()) {
                blockReaders.remove();
            }
            if (stateFilter.test(group.groupState()) && typeFilter.test(group.groupType())) {
                groups.add(group);
            }
        }
        return groups;
    }

    @Override
    public void releaseMemory() {
        account.releaseBytes();
    }

    private static Predicate<String> createFilter(List<String> values) {
        Set<String> normalizedValues = values.stream()
                .map(value -> value.trim().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
        return value -> normalizedValues.isEmpty() || normalizedValues.contains(value.toLowerCase(Locale.ROOT));
    }
}
