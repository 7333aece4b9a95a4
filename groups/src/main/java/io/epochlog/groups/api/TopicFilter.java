package io.epochlog.groups.api;

/** The topics that a client may describe. Immutable and thread-safe; equal filters give equal answers. */
public interface TopicFilter {
    TopicFilter ALLOW_ALL = _ -> true;

    boolean isTopicAllowed(String topicName);
}
