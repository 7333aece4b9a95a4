package io.epochlog.groups.api;

import java.util.List;
import org.apache.kafka.common.message.ListGroupsResponseData;

/**
 * A successful ListGroups response with too many groups for one task. Its {@link #groups} are empty: the receiver reads them in
 * parts, and then calls {@link #releaseMemory}. Confined to the state thread.
 */
public abstract class LargeListing extends ListGroupsResponseData {
    public abstract boolean hasUnreadGroups();

    /** Consumes up to {@code maxGroupCount} groups, and returns those that match the request's filters. */
    public abstract List<ListedGroup> readGroups(int maxGroupCount);

    public abstract void releaseMemory();
}
