package io.epochlog.kafka;

import io.epochlog.groups.api.LargeListing;
import java.util.List;

/** Lists the given group IDs. */
public final class FakeLargeListing extends LargeListing {
    boolean released;
    private final List<String> groupIds;
    private int nextIndex;

    public FakeLargeListing(List<String> groupIds) {
        this.groupIds = groupIds;
    }

    @Override
    public boolean hasUnreadGroups() {
        return nextIndex < groupIds.size();
    }

    @Override
    public List<ListedGroup> readGroups(int maxGroupCount) {
        int startIndex = nextIndex;
        nextIndex = Math.min(groupIds.size(), startIndex + maxGroupCount);
        return groupIds.subList(startIndex, nextIndex).stream()
                .map(groupId -> new ListedGroup().setGroupId(groupId))
                .toList();
    }

    @Override
    public void releaseMemory() {
        released = true;
    }
}
