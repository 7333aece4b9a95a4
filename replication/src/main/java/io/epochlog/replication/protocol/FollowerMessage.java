package io.epochlog.replication.protocol;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import io.epochlog.storage.common.CompactionState;
import java.util.List;

/**
 * What a follower sends on its session with one leader. A <em>handle</em> is the follower's number for one partition in
 * one leader epoch. It is never reused in a session, so it carries the epoch (R1).
 */
public sealed interface FollowerMessage {
    Codec<FollowerMessage> CODEC = new FetchCodec();

    int FETCH_TAG = 2;

    /** The first message, which binds the session to the follower's incarnation (R2) and shard. */
    @WireTag(1)
    record Hello(long incarnation, @Since(4) int shardIndex) implements FollowerMessage {}

    /**
     * Everything that changed since the previous fetch. The leader processes the components in order.
     *
     * @param durableResponseCount R5: for each handle that has not departed, the follower durably holds its fetch start
     *     and everything in this many responses
     * @param liveLimitBytes the total of record bytes that the leader may send to caught-up replicas in this session
     * @param catchUpLimitBytes the same for replicas that are catching up
     * @param probeSequence the latest probe that the follower has received
     * @param diskFull whether the follower takes only what an epoch needs to commit its start
     */
    @WireTag(FETCH_TAG)
    record Fetch(
            List<Departure> departures,
            List<EpochLookup> lookups,
            List<FetchStart> starts,
            long durableResponseCount,
            long liveLimitBytes,
            long catchUpLimitBytes,
            long probeSequence,
            boolean diskFull)
            implements FollowerMessage {}

    /** R11: precedes a fetch, at most once a tick. */
    @WireTag(90)
    @Since(2)
    record Clock(ClockReading reading) implements FollowerMessage {}

    /** The bytes of a message that has taken longer than a tick keep arriving. At most once a tick. */
    @WireTag(170)
    @Since(2)
    record Receiving() implements FollowerMessage {}

    /** The follower has had no spare CPU time since its start, and should join no ISR that can do without it. Once a tick. */
    @WireTag(380)
    @Since(4)
    record WarmingUp() implements FollowerMessage {}

    /** Precedes each fetch of a follower with a full disk. See {@link io.epochlog.storage.api.LogStore#getBacklogSpaceBytes}. */
    @WireTag(403)
    @Since(4)
    record BacklogSpace(long sizeBytes) implements FollowerMessage {}

    /** The follower's durable compaction state, after each change of its own or the leader's. */
    @WireTag(402)
    @Since(4)
    record CompactionReport(int handle, CompactionState state) implements FollowerMessage {}

    /** F4: consumers' requests wait for these leases. */
    @WireTag(700)
    @Since(4)
    record LeaseRequests(List<LeaseRequest> requests) implements FollowerMessage {}

    /** {@code requestId} is unique on the connection. */
    record LeaseRequest(long requestId, int handle) {}

    /** The follower has left the handle's epoch; the highest that it knows is {@code knownEpoch}. */
    record Departure(int handle, int knownEpoch) {}

    /** R6: asks the leader of {@code leaderEpoch} where each of {@code epochs} ends. */
    record EpochLookup(int handle, PartitionId partitionId, int leaderEpoch, List<Integer> epochs) {}

    /** Asks for everything after {@code position}, now and as it is appended. */
    record FetchStart(int handle, PartitionId partitionId, int leaderEpoch, LogPosition position) {}
}
