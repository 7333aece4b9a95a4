package io.epochlog.groups.offsets;

import io.epochlog.runtime.codec.Codec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.utils.Utils;

/**
 * R17: offsets of one group and topic that clients no longer see, and that can be restored.
 *
 * @param checkpointMs the metadata's retention checkpoint when they were saved
 * @param encodedOffsets in the format of {@link OffsetCodec}
 */
public record SavedOffsets(Key key, long checkpointMs, ByteBuffer encodedOffsets) {
    public static final Codec<SavedOffsets> CODEC = Codec.deriveFrom(SavedOffsets.class);

    /** {@code topicId} is the ID among nodes, which stays when a topic is undeleted under another name. */
    public record Key(String groupId, UUID topicId) {
        public Key {
            groupId = groupId.intern();
        }
    }

    public SavedOffsets {
        // A decoded buffer would keep the whole write in memory.
        encodedOffsets = ByteBuffer.wrap(Utils.toArray(encodedOffsets));
    }

    /** Of several {@code offsets} for one partition, the last one counts. */
    public static SavedOffsets createFrom(Key key, long checkpointMs, List<CommittedOffset> offsets) {
        Map<Integer, CommittedOffset> offsetsByIndex = new TreeMap<>();
        offsets.forEach(offset -> offsetsByIndex.put(offset.partitionIndex(), offset));
        return new SavedOffsets(
                key, checkpointMs, ByteBuffer.wrap(OffsetCodec.encodeOffsets(List.copyOf(offsetsByIndex.values()))));
    }

    public List<CommittedOffset> listOffsets() {
        return OffsetCodec.decodeOffsets(encodedOffsets.duplicate());
    }

    public long estimateHeapBytes() {
        return 300L + 3L * key.groupId().length() + encodedOffsets.remaining();
    }

    /** Omits the group ID, which the group's offsets or {@link DeletionMarker}s hold too while its topic is hidden. */
    public long estimateHiddenHeapBytes() {
        return 176L + encodedOffsets.remaining();
    }
}
