package io.epochlog.controller.protocol;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.control.ClientLoadReport;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.FollowerReport;
import io.epochlog.metadata.control.LoadReport;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.metadata.control.RequestOrigin;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.metadata.disk.HiddenDataReport;
import io.epochlog.metadata.disk.StoreStatus;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireTag;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a broker sends to a controller. The broker ID is that of the connection. */
public sealed interface BrokerMessage {
    Codec<BrokerMessage> CODEC = Codec.deriveFrom(BrokerMessage.class);
    int PROPOSE_TAG = 4;

    /** Returns whether {@code bytes} hold a {@link Propose}, without decoding its content. */
    static boolean isPropose(ByteBuffer bytes) {
        return new WireReader(bytes).readInt() == PROPOSE_TAG;
    }

    /** Answered with {@code Status}. It opens each connection, and is repeated whenever {@code report} changes.
     *
     * @param requestsContacts set by another controller, which is answered with {@code Contacts}. It is no separate message,
     *     because the sender does not know the connection's version yet.
     */
    @WireTag(1)
    record Ping(
            @Since(2) @Nullable MetadataReport report,
            @Since(2) boolean requestsContacts) implements BrokerMessage {}

    /**
     * R2. Repeated until answered with {@code Registered} or {@code Refused}.
     *
     * @param processId chosen at random when the process starts
     * @param sequence numbers the registrations of the process from 1; with {@code processId} it identifies a resend
     * @param previousIncarnation from the latest {@code Status}. A registration is a compare-and-set on it, so that a
     *     delayed message of a process that has ended cannot replace its successor.
     * @param wasRegistered whether this process has acted as an earlier incarnation, which it has given up
     * @param hostId see {@link io.epochlog.runtime.disk.ProofDirectory#getHostId}
     * @param furtherReports those of the online shards above 0, by shard index; {@code report} is that of shard 0
     * @param stoppedProcessIds earlier processes that have recorded their clean stop on the disk of shard 0
     */
    @WireTag(2)
    record Register(
            UUID processId,
            int sequence,
            long previousIncarnation,
            BrokerProfile profile,
            DiskReport report,
            @Since(4) boolean wasRegistered,
            @Since(4) @Nullable String hostId,
            @Since(4) Map<Integer, DiskReport> furtherReports,
            @Since(5) List<UUID> stoppedProcessIds)
            implements BrokerMessage {
        /** Creates the first registration of a process. */
        public Register(
                UUID processId, int sequence, long previousIncarnation, BrokerProfile profile, DiskReport report) {
            this(processId, sequence, previousIncarnation, profile, report, false, null, Map.of(), List.of());
        }

        public SortedMap<Integer, DiskReport> getReportsByShard() {
            SortedMap<Integer, DiskReport> reports = new TreeMap<>(furtherReports);
            reports.put(0, report);
            return reports;
        }
    }

    /**
     * Answered with {@code HeartbeatAck}. Proposals and requests are accepted only after a valid heartbeat.
     *
     * @param walStallMs the longest stall of any store or loop
     * @param furtherStores the online shards above 0, by shard index; {@code walPosition} and {@code diskFull} describe shard 0
     * @param hiddenData null if that is unknown
     */
    @WireTag(3)
    record Heartbeat(
            UUID clusterId,
            long incarnation,
            long sentMs,
            long imageIndex,
            WalPosition walPosition,
            long walStallMs,
            boolean diskFull,
            @Since(4) Map<Integer, StoreStatus> furtherStores,
            @Since(4) List<Integer> lowSpaceShardIndexes,
            @Since(5) @Nullable HiddenDataReport hiddenData)
            implements BrokerMessage {
        public SortedMap<Integer, StoreStatus> getStoresByShard() {
            SortedMap<Integer, StoreStatus> stores = new TreeMap<>(furtherStores);
            stores.put(0, new StoreStatus(walPosition, diskFull));
            return stores;
        }
    }

    @WireTag(BrokerMessage.PROPOSE_TAG)
    record Propose(long incarnation, List<PartitionProposal> proposals) implements BrokerMessage {}

    /** Answered with {@code Reply}. */
    @WireTag(5)
    record Request(
            long requestId,
            ControllerRequest request,
            @Since(3) @Nullable RequestOrigin origin) implements BrokerMessage {}

    /**
     * A long poll on the METADATA service, answered with {@code Deltas} or the next {@code SnapshotChunk} once the
     * source is past {@code imageIndex}.
     */
    @WireTag(6)
    record FetchMetadata(UUID clusterId, long imageIndex) implements BrokerMessage {}

    /** Sent about once a second by a broker that leads a partition. It has no answer. */
    @WireTag(170)
    @Since(2)
    record ReportFollowers(FollowerReport report) implements BrokerMessage {}

    /** The answer to {@code Probe}. */
    @WireTag(7)
    record ProbeAnswer(UUID processId) implements BrokerMessage {}

    /** Follows each heartbeat of a broker that has no CPU time to spare, and delays the return of its leaderships. */
    @WireTag(190)
    @Since(2)
    record Saturated() implements BrokerMessage {}

    /** Follows a heartbeat while the broker is not saturated, but delays responses to save CPU time. */
    @WireTag(381)
    @Since(4)
    record Busy() implements BrokerMessage {}

    /** Repeated while a broker copies its replicas for a long time, and suspends the return of its leaderships. */
    @WireTag(350)
    @Since(4)
    record Rebuilding() implements BrokerMessage {}

    /** Follows each window in which the broker has taken over no partition. It has no answer. */
    @WireTag(420)
    @Since(4)
    record ReportLoad(LoadReport report) implements BrokerMessage {}

    /** Sent every second by a broker whose clients' load is not negligible. It has no answer. */
    @WireTag(910)
    @Since(5)
    record ReportClientLoad(ClientLoadReport report) implements BrokerMessage {}

    /** Repeated while the sender does not reach {@code leader}, and suspends the return of their common partitions to it. */
    @WireTag(931)
    @Since(5)
    record ReportCutLink(BrokerIncarnation leader) implements BrokerMessage {}

    /**
     * R11: the time by which the broker expires records, or {@code Long.MAX_VALUE} if its clocks disagree. Repeated from the
     * finalization until the retention time begins.
     */
    @WireTag(560)
    @Since(4)
    record ReportWallClock(long timeMs) implements BrokerMessage {}

    /**
     * R11: sent when a component changes. Answered with {@code ImageDurable} until that reaches {@code awaitedIndex}.
     *
     * @param persistedIndex the index of the last image that the broker has synced
     */
    @WireTag(561)
    @Since(4)
    record ReportPersistence(long persistedIndex, long awaitedIndex) implements BrokerMessage {}
}
