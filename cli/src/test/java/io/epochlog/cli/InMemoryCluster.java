package io.epochlog.cli;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.cli.operator.OperatorTransport;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.UndeleteState;
import io.epochlog.metadata.control.EarlyRelease;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.storage.epoch.EpochEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/** Three brokers that hold one partition, whose batches have three offsets and are one number each. */
public final class InMemoryCluster implements OperatorTransport {
    static final int OFFSETS_PER_BATCH = 3;
    private static final int BATCH_BYTES = 100_000;
    private static final UUID TOPIC_ID = new UUID(1, 1);
    public static final String HIDDEN_NAME = "events#" + TOPIC_ID;

    public final Map<Integer, Log> logs = new TreeMap<>();
    public final Set<Integer> unreachableBrokerIds = new HashSet<>();
    public List<Integer> diskFullBrokerIds = List.of();
    public List<Integer> declaredLostBrokerIds = List.of();
    public EarlyRelease lastEarlyRelease;
    public List<Integer> movedBrokerIds = List.of();
    public Map<Integer, List<Integer>> fullShardIndexesByBroker = Map.of();
    public int shardCount = 1;
    public Map<Integer, List<Integer>> offlineShardIndexesByBroker = Map.of();
    public List<Integer> shardIndexes = List.of();
    public OffsetGaps gaps = OffsetGaps.NONE;
    public boolean writable = true;
    public boolean hidden;
    public TopicConfig config = TopicConfig.DEFAULTS;
    final Set<Integer> staleBrokerIds = new HashSet<>();
    public Runnable checksumHook = () -> {};
    public int checksumCount;

    public static final class Log {
        public final long[] batches = new long[1_000];
        public List<EpochEntry> history = List.of(new EpochEntry(1, 0));
        public long startOffset;
        public long highWatermark = 3_000;
        public long endOffset = 3_000;

        /** The answer for ranges that start below {@code compactionPoint}. */
        public OperatorResponse compactedAnswer;

        public long compactionPoint;
    }

    public InMemoryCluster() {
        IntStream.rangeClosed(1, 3).forEach(brokerId -> logs.put(brokerId, new Log()));
    }

    /** A broker's port is its ID. */
    public ClusterView connectView() {
        return ClusterView.connect(this, List.of(new Endpoint("host", 1), new Endpoint("host", 2)));
    }

    @Override
    public OperatorResponse sendRequest(Endpoint broker, OperatorRequest request) {
        if (unreachableBrokerIds.contains(broker.port())) {
            throw new CommandException("no answer from broker " + broker.port());
        }
        Log log = logs.get(broker.port());
        List<BrokerIncarnation> members = logs.keySet().stream()
                .map(brokerId -> new BrokerIncarnation(brokerId, 1))
                .toList();
        return switch (request) {
            case OperatorRequest.DescribeCluster _ ->
                new OperatorResponse.Cluster(
                        !staleBrokerIds.contains(broker.port()),
                        members.stream().map(this::describeBroker).toList(),
                        hidden ? List.of() : List.of("events"),
                        hidden ? List.of(HIDDEN_NAME) : List.of());
            case OperatorRequest.DescribeTopic _ ->
                new OperatorResponse.TopicState(new Topic(
                        TOPIC_ID,
                        hidden ? HIDDEN_NAME : "events",
                        config,
                        List.of(new PartitionState(
                                        List.of(1, 2, 3),
                                        List.of(),
                                        members.getFirst(),
                                        3,
                                        1,
                                        members.subList(0, 2),
                                        null,
                                        -1,
                                        -1,
                                        0,
                                        gaps.gaps())
                                .withShardIndexes(shardIndexes)),
                        0,
                        UndeleteState.NONE.withDeletion(hidden ? 1 : 0, 0)));
            case OperatorRequest.DescribeReplicas _ ->
                new OperatorResponse.Replicas(List.of(new ReplicaState(
                        new PartitionId(TOPIC_ID, 0),
                        log.history,
                        log.startOffset,
                        log.highWatermark,
                        log.endOffset,
                        new LogPosition(log.history.getLast().epoch(), log.endOffset),
                        42)));
            case OperatorRequest.DescribeControllers _ ->
                new OperatorResponse.Controllers(
                        100,
                        List.of(100),
                        List.of(),
                        diskFullBrokerIds,
                        false,
                        declaredLostBrokerIds,
                        movedBrokerIds,
                        fullShardIndexesByBroker,
                        lastEarlyRelease);
            case OperatorRequest.ListWritablePartitions _ ->
                new OperatorResponse.WritablePartitions(
                        writable && !hidden ? List.of(new PartitionId(TOPIC_ID, 0)) : List.of());
            case OperatorRequest.DescribeGaps _ -> new OperatorResponse.TopicGaps(Map.of(0, gaps));
            case OperatorRequest.ChecksumRange range -> computeChecksum(log, range);
            default -> new OperatorResponse.Failure("unexpected request=" + request);
        };
    }

    private OperatorResponse computeChecksum(Log log, OperatorRequest.ChecksumRange range) {
        checksumCount++;
        checksumHook.run();
        if (range.startOffset() < log.startOffset || range.endOffset() > log.highWatermark) {
            return new OperatorResponse.RangeUnavailable(log.startOffset, log.highWatermark);
        }
        if (range.startOffset() < log.compactionPoint) {
            return log.compactedAnswer;
        }
        int index = (int) range.startOffset() / OFFSETS_PER_BATCH;
        long sizeBytes = 0;
        long checksum = 0;
        do {
            checksum = checksum * 31 + log.batches[index++];
            sizeBytes += BATCH_BYTES;
        } while (index * OFFSETS_PER_BATCH < range.endOffset() && sizeBytes < range.maxBytes());
        return new OperatorResponse.Checksum(index * OFFSETS_PER_BATCH, sizeBytes, checksum);
    }

    private BrokerState describeBroker(BrokerIncarnation identity) {
        Endpoint endpoint = new Endpoint("host", identity.brokerId());
        return new BrokerState(
                identity,
                new BrokerProfile(endpoint, endpoint, "", "machine")
                        .withShards(
                                shardCount, offlineShardIndexesByBroker.getOrDefault(identity.brokerId(), List.of())),
                true,
                false);
    }
}
