package io.epochlog.controller.protocol;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.RetentionTimeSample;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import io.epochlog.runtime.network.Endpoint;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a controller sends to a broker. */
public sealed interface ControllerMessage {
    Codec<ControllerMessage> CODEC = Codec.deriveFrom(ControllerMessage.class);

    /**
     * Sent in answer to {@code Ping}, and to all brokers when the controller becomes or ceases to be active.
     *
     * @param activationIndex the log index of this activation's first entry, or 0 on a standby controller
     * @param incarnation the broker's latest registered incarnation, or 0
     * @param inactiveReason why the leader of the log does not act (R16), for the operator
     */
    @WireTag(1)
    record Status(
            long activationIndex,
            long incarnation,
            @Since(2) @Nullable String inactiveReason) implements ControllerMessage {
        public static final Status STANDBY = new Status(0, 0, null);
    }

    /**
     * The registration is committed, and every image from {@code imageIndex} on reflects it.
     *
     * @param diskLossIncarnation the broker's latest incarnation whose disk was empty, damaged or old; 0 if none
     * @param furtherDiskLossIncarnations likewise for the shards above 0, by shard index
     */
    @WireTag(2)
    record Registered(
            int sequence,
            UUID clusterId,
            long incarnation,
            long imageIndex,
            @Since(2) long diskLossIncarnation,
            @Since(4) Map<Integer, Long> furtherDiskLossIncarnations)
            implements ControllerMessage {}

    /** The process must stop, unless it has since replaced {@code incarnation}, which is 0 for a refused registration. */
    @WireTag(3)
    record Refused(long incarnation, String reason) implements ControllerMessage {
        /** Refuses the data directory. Sent from feature version 4. */
        public static final long ANY_INCARNATION = -1;

        /** Explains why {@code identity} must stop, given its broker's latest registration. */
        public static String describeReplacement(BrokerIncarnation identity, @Nullable BrokerState current) {
            return current == null
                    ? "broker " + identity + " was decommissioned"
                    : "broker " + identity + " was superseded by " + current.identity() + " at "
                            + current.profile().peerEndpoint() + ": another process registered the same broker ID";
        }
    }

    /**
     * Answers a heartbeat.
     *
     * @param sentMs that of the heartbeat, or earlier if the broker timeout is below 1 s
     * @param controllerTimeMs the monotonic time of the controller that has {@code activationIndex}, for the deadlines of requests
     */
    @WireTag(4)
    record HeartbeatAck(
            long sentMs,
            long imageIndex,
            @Since(4) @Nullable RetentionTimeSample retentionTime,
            @Since(5) long activationIndex,
            @Since(5) long controllerTimeMs)
            implements ControllerMessage {}

    /** Images from {@code imageIndex} on reflect the reply. */
    @WireTag(5)
    record Reply(long requestId, long imageIndex, ControllerReply reply) implements ControllerMessage {}

    /** Consecutive deltas. */
    @WireTag(6)
    record Deltas(List<Delta> deltas) implements ControllerMessage {
        /** Returns copies that outlive the message's buffer. */
        public List<Delta> copyDeltas() {
            return deltas.stream()
                    .map(delta -> new Delta(
                            delta.previousIndex(),
                            delta.index(),
                            RecordList.copyPayload(delta.records()),
                            delta.previousActivationId()))
                    .toList();
        }
    }

    /** A part of the records that rebuild the image at {@code imageIndex}, as a {@link RecordList}'s payload. */
    @WireTag(7)
    record SnapshotChunk(long imageIndex, int chunkIndex, int chunkCount, ByteBuffer records)
            implements ControllerMessage {}

    /** Names the controllers and their addresses, which the broker's configuration may predate. */
    @WireTag(160)
    @Since(2)
    record Controllers(Map<Integer, Endpoint> endpoints) implements ControllerMessage {}

    /** Sent on a new connection to a broker's peer endpoint, to learn which process listens there. */
    @WireTag(8)
    record Probe() implements ControllerMessage {}

    /** Tells another controller which brokers this one has heard recently. */
    @WireTag(170)
    @Since(2)
    record Contacts(List<Integer> brokerIds) implements ControllerMessage {}

    /** The connection of the live {@code broker} has closed, so its process has probably ended. No safety rule depends on it. */
    @WireTag(190)
    @Since(2)
    record ElectionsExpected(BrokerIncarnation broker) implements ControllerMessage {}

    /** R11: enough brokers have persisted the image at {@code imageIndex} for its log starts to take effect. */
    @WireTag(561)
    @Since(4)
    record ImageDurable(long imageIndex) implements ControllerMessage {}

    /**
     * The encoded {@link RecordList} that leads from the image at {@code previousIndex} to that at {@code index}.
     *
     * @param previousActivationId distinguishes that image from others at its index (R16)
     */
    record Delta(
            long previousIndex,
            long index,
            ByteBuffer records,
            @Since(2) long previousActivationId) {}
}
