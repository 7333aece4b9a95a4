package io.epochlog.groups.offsets;

import io.epochlog.runtime.codec.Codec;

/** R12: a group consumed {@code topicName} when that topic was deleted, and has no offsets in a successor yet. */
public record DeletionMarker(String groupId, String topicName) {
    public static final Codec<DeletionMarker> CODEC = Codec.deriveFrom(DeletionMarker.class);

    public long estimateHeapBytes() {
        return 300L + 3L * groupId.length() + topicName.length();
    }
}
