package io.epochlog.replication.protocol;

import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import io.epochlog.storage.common.CompactionState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What a leader sends on a follower's session. */
public sealed interface LeaderMessage {
    Codec<LeaderMessage> CODEC = Codec.deriveFrom(LeaderMessage.class);

    int RESPONSE_TAG = 1;

    /**
     * Everything that changed since the previous response. This record defines the format; sessions use {@link
     * ReusableResponse}.
     *
     * @param liveBytes the total of record bytes sent to caught-up replicas in this session
     * @param catchUpBytes the same for replicas that are catching up
     * @param probeSequence the follower echoes a new value at once (R10)
     */
    @WireTag(RESPONSE_TAG)
    record Response(
            List<EpochAnswer> answers,
            List<PartitionData> partitions,
            long liveBytes,
            long catchUpBytes,
            long probeSequence)
            implements LeaderMessage {}

    /** R11: part of an encoded log snapshot. It ends the handle's fetch, which the follower then starts again. */
    @WireTag(2)
    record SnapshotPart(int handle, ByteBuffer bytes, int checksum, boolean last) implements LeaderMessage {
        public static SnapshotPart createPart(int handle, ByteBuffer bytes, boolean last) {
            return new SnapshotPart(handle, bytes, computeChecksum(bytes), last);
        }

        public boolean isIntact() {
            return checksum == computeChecksum(bytes);
        }

        private static int computeChecksum(ByteBuffer bytes) {
            CRC32C crc = new CRC32C();
            crc.update(bytes.duplicate());
            return (int) crc.getValue();
        }
    }

    /** R11: precedes a response, at most once a tick. */
    @WireTag(90)
    @Since(2)
    record Clock(ClockReading reading) implements LeaderMessage {}

    /**
     * The bytes of one large batch from {@code position} on, as the batches of {@code data}. Other messages can come between
     * the parts. The last part takes effect like an entry of the next response. A part at position 0 ends an incomplete batch.
     */
    @WireTag(170)
    @Since(2)
    record BatchPart(PartitionData data, int position, int batchBytes) implements LeaderMessage {}

    /** Precedes the batches that it describes. A read can predate the cleaned offset of any but the first of a fetch. */
    @WireTag(401)
    @Since(4)
    record Compaction(int handle, CompactionState state) implements LeaderMessage {}

    /** The feature version of the leader's store. It precedes all data that only a store of that version can keep. */
    @WireTag(600)
    @Since(4)
    record StoreVersion(int featureVersion) implements LeaderMessage {}

    /** F4: each lease request gets one answer, in any order. */
    @WireTag(700)
    @Since(4)
    record LeaseAnswers(List<LeaseAnswer> answers) implements LeaderMessage {}

    /** {@code lease} is null for a refusal. */
    record LeaseAnswer(long requestId, @Nullable ReadLease lease) {}

    /**
     * Permits the follower to answer the Fetch requests that it had received when it asked.
     *
     * @param startOffset the lowest position that it may serve
     * @param earliestOffset the log start for clients, or -1 if that is unknown
     */
    record ReadLease(long startOffset, long earliestOffset, long highWatermark) {}

    /** For each epoch of a lookup, in order: the leader's largest epoch that is not above it, and where that ends. */
    record EpochAnswer(int handle, List<LogPosition> epochEnds) {}

    /**
     * The continuation of a log: first history entries at its end, then batches of the last epoch.
     *
     * @param appendTimeMs the stamp that all the batches got from their leader (R11); 0 in protocol version 1
     */
    record PartitionData(
            int handle,
            List<Integer> startedEpochs,
            ByteBuffer batches,
            long highWatermark,
            long logStartOffset,
            @Since(2) long appendTimeMs) {}
}
