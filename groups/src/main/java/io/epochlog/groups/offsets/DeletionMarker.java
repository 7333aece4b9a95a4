package io.epochlog.groups.offsets;

import io.epochlog.runtime.codec.Codec;

/** R12: a group consumed {@code topicName} when that topic was deleted, and has no offsets in a successor yet. */
public record DeletionMarker(String groupId, String topicName) {
    public static final Codec<DeletionMarker> CODEC = Codec.deriveFrom(DeletionMarker.class);

    /** The heap of a marker without its strings, which it shares with the other markers of its group and of its name. */
    public static final int HEAP_BYTES = 90;

    public DeletionMarker {
        groupId = groupId.intern();
        topicName = topicName.intern();
    }

    /** Returns the heap that all markers of one group share. */
    public static long estimateGroupBytes(String groupId) {
        return 140L + (long) Character.BYTES * groupId.length();
    }

    /** Returns the heap that all markers and hidden offsets of one topic share. */
    public static long estimateTopicBytes(String topicName) {
        return 220L + topicName.length();
    }
}
