package io.epochlog.controller.admin;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.ShardPredicate;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.controller.placement.ReplicaPlacer;
import io.epochlog.controller.placement.ShardPlacer;
import io.epochlog.controller.placement.TopicValidation;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.UndeleteState;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.setting.ClusterSettings;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/** Creates and changes topics. Confined to the state thread. A resend of each request is harmless. */
public final class TopicOperations {
    /** Bounds the time for which one request occupies the state thread. */
    private static final int MAX_PARTITIONS_PER_REQUEST = 10_000;

    private static final int MAX_PARTITIONS_PER_TOPIC = 100_000;

    private final Function<ControllerState, ReplicaPlacer> placerFactory;
    private final ShardPredicate isDiskFull;
    private final LeaderElections elections;
    private final ControllerSettings.StateLimits limits;

    public TopicOperations(
            ControllerSettings.StateLimits limits,
            Function<ControllerState, ReplicaPlacer> placerFactory,
            ShardPredicate isDiskFull,
            LeaderElections elections) {
        this.limits = limits;
        this.placerFactory = placerFactory;
        this.isDiskFull = isDiskFull;
        this.elections = elections;
    }

    public ControllerReply createTopic(WriteBatch batch, ControllerRequest.CreateTopic request) {
        TopicValidation.checkName(request.name());
        MetadataImage image = batch.getImage();
        Topic existing = image.findTopic(request.name());
        if (existing != null && existing.id().equals(request.topicId())) {
            return new ControllerReply.TopicCreated(
                    existing.id(), existing.partitions().size(), getReplicationFactor(existing));
        }
        if (existing != null) {
            throw new RequestException(
                    ControllerError.TOPIC_ALREADY_EXISTS, "topic '" + request.name() + "' already exists");
        }
        checkUnusedId(image, request.topicId());
        // The offsets topic is created on first use, and no group works without it.
        boolean limited = !request.name().equals(Topic.OFFSETS_TOPIC_NAME);
        if (limited) {
            checkLimit(
                    image,
                    () -> RequestException.requireWithinLimit(
                            "topicCount", image.getTopics().size() + 1, limits.maxTopicCount()));
        }
        TopicConfig config =
                TopicValidation.mergeSettings(request.name(), TopicConfig.DEFAULTS, request.settings(), List.of());
        // The internal topic inherits nothing: retention would delete committed offsets.
        ClusterSettings defaults =
                request.name().equals(Topic.OFFSETS_TOPIC_NAME) ? ClusterSettings.DEFAULTS : image.getClusterSettings();
        config = config.withDefaults(defaults);
        TopicValidation.checkSettings(
                request.name().equals(Topic.OFFSETS_TOPIC_NAME), config, image.getFeatureVersion());
        RemoteOperations.checkSettings(image, request.name(), TopicConfig.DEFAULTS, config);
        List<List<Integer>> manual = request.assignments();
        if (!manual.isEmpty() && (request.partitionCount() != -1 || request.replicationFactor() != -1)) {
            throw new RequestException(
                    ControllerError.INVALID_REQUEST,
                    "with an explicit assignment, partitionCount and replicationFactor must be -1");
        }
        int partitionCount = request.partitionCount() != -1
                ? request.partitionCount()
                : manual.isEmpty() ? defaults.getPartitionCount() : manual.size();
        int replicationFactor = request.replicationFactor() != -1
                ? request.replicationFactor()
                : manual.isEmpty()
                        ? defaults.getReplicationFactor()
                        : manual.getFirst().size();
        if (replicationFactor > 0) {
            replicationFactor = Math.max(replicationFactor, TopicValidation.MIN_REPLICATION_FACTOR);
        }
        TopicValidation.checkReplicationFactor(replicationFactor, config);
        List<List<Integer>> assignments =
                assignPartitions(batch, request.name(), 0, partitionCount, replicationFactor, manual);
        TopicValidation.checkValueLengths(config, partitionCount);
        if (limited) {
            checkLimit(image, () -> checkPartitionLimits(batch, assignments));
        }
        long firstOffset = FirstOffsets.selectFirstOffset(batch, request.name());
        if (!request.validateOnly()) {
            int firstEpoch = image.getFeatureVersion() >= FeatureVersion.V3
                    ? batch.getState().getFirstEpoch()
                    : 0;
            batch.changeImage(new MetadataRecord.PutTopic(request.topicId(), request.name(), config, firstEpoch));
            createPartitions(batch, request.topicId(), 0, firstOffset, assignments);
        }
        return new ControllerReply.TopicCreated(request.topicId(), partitionCount, replicationFactor);
    }

    public void addPartitions(WriteBatch batch, ControllerRequest.AddPartitions request) {
        Topic topic = RequestException.requireTopic(batch.getImage(), request.topicId());
        int currentCount = topic.partitions().size();
        if (currentCount == request.newCount() && request.currentCount() < currentCount) {
            return;
        }
        if (topic.isInternal()) {
            throw new RequestException(
                    ControllerError.INVALID_REQUEST,
                    "adding partitions to " + topic.name() + " would separate groups from their offsets");
        }
        if (request.newCount() <= currentCount || request.newCount() > MAX_PARTITIONS_PER_TOPIC) {
            throw new RequestException(
                    ControllerError.INVALID_PARTITIONS,
                    "partitionCount=" + request.newCount() + " must be above the current " + currentCount
                            + " and at most " + MAX_PARTITIONS_PER_TOPIC);
        }
        List<List<Integer>> assignments = assignPartitions(
                batch,
                topic.name(),
                currentCount,
                request.newCount() - currentCount,
                getReplicationFactor(topic),
                request.assignments());
        checkLimit(batch.getImage(), () -> checkPartitionLimits(batch, assignments));
        if (!request.validateOnly()) {
            long firstOffset = topic.partitions().getFirst().getGaps().getFirstOffset();
            createPartitions(batch, topic.id(), currentCount, firstOffset, assignments);
        }
    }

    public void alterSettings(WriteBatch batch, ControllerRequest.AlterTopicSettings request, long retentionTimeMs) {
        Topic topic = RequestException.requireTopic(batch.getImage(), request.topicId());
        TopicConfig config =
                TopicValidation.mergeSettings(topic.name(), topic.config(), request.settings(), request.resetKeys());
        checkChange(batch, topic, config, retentionTimeMs);
        if (!request.validateOnly() && !config.equals(topic.config())) {
            UndeleteState state = retentionTimeMs > 0 && config.hasLowerLimitThan(topic.config())
                    ? topic.getUndeleteState().withLoweredLimit(retentionTimeMs)
                    : null;
            batch.changeImage(new MetadataRecord.PutTopic(topic.id(), topic.name(), config, 0, state));
        }
    }

    public void alterClusterSettings(
            WriteBatch batch, ControllerRequest.AlterClusterSettings request, long retentionTimeMs) {
        MetadataImage image = batch.getImage();
        ClusterSettings settings = TopicValidation.parseSettings(
                () -> image.getClusterSettings().mergeSettings(request.settings(), request.resetKeys()));
        if (settings.equals(image.getClusterSettings())) {
            return;
        }
        TopicValidation.checkFeatureVersion4("a cluster-wide default", image.getFeatureVersion());
        for (Topic topic : image.getTopics()) {
            if (!topic.isInternal()) {
                try {
                    checkChange(batch, topic, topic.config().withDefaults(settings), retentionTimeMs);
                } catch (RequestException e) {
                    throw e.withPrefix("the new default cannot apply to topic=" + topic.name() + ": ");
                }
            }
        }
        batch.countInputs(image.getTopics().size());
        if (!request.validateOnly()) {
            batch.changeImage(new MetadataRecord.SetClusterSettings(settings, retentionTimeMs));
        }
    }

    private static void checkChange(WriteBatch batch, Topic topic, TopicConfig config, long retentionTimeMs) {
        TopicValidation.checkValueLengths(config, topic.partitions().size());
        if (config.isCompacted()) {
            GroupProtections.checkReleased(topic, List.of());
        }
        TopicValidation.checkSettings(
                topic.isInternal(), config, batch.getImage().getFeatureVersion());
        RemoteOperations.checkSettings(batch.getImage(), topic.name(), topic.config(), config);
        // R17: without a time, no leader could tell how long the change stays reversible.
        if (retentionTimeMs == 0
                && config.isCompacted()
                && !topic.config().isCompacted()
                && config.getUndeleteRetentionMs() > 0) {
            throw new RequestException(
                    ControllerError.INVALID_CONFIG,
                    "cleanup.policy=compact could not be undone for topic=" + topic.name()
                            + " until the brokers' clocks agree after the upgrade; repeat the change, or add undelete.retention.ms=0");
        }
        if (config.getMinInSyncReplicas() > topic.config().getMinInSyncReplicas()) {
            topic.partitions()
                    .forEach(partition -> TopicValidation.checkReplicationFactor(
                            partition.getFinalReplicas().size(), config));
        }
    }

    static void checkUnusedId(MetadataImage image, UUID topicId) {
        if (image.isTopicDeleted(topicId) || image.findTopic(image.resolveClientId(topicId)) != null) {
            throw new RequestException(
                    ControllerError.INVALID_REQUEST,
                    "topicId=" + topicId + " has been used before, or has expired; repeat the request");
        }
    }

    private List<List<Integer>> assignPartitions(
            WriteBatch batch,
            String topicName,
            int firstIndex,
            int count,
            int replicationFactor,
            List<List<Integer>> manual) {
        if (count < 1 || count > MAX_PARTITIONS_PER_REQUEST) {
            throw new RequestException(
                    ControllerError.INVALID_PARTITIONS,
                    "partitionCount=" + count + " is outside 1 to " + MAX_PARTITIONS_PER_REQUEST
                            + ", the limit for one request");
        }

        batch.countInputs(count);
        if (manual.isEmpty()) {
            ReplicaPlacer placer = placerFactory.apply(batch.getState());
            return topicName.equals(Topic.OFFSETS_TOPIC_NAME)
                    ? placer.placeOffsetsPartitions(count, replicationFactor)
                    : placer.placePartitions(firstIndex, count, replicationFactor);
        }
        if (manual.size() != count) {
            throw new RequestException(
                    ControllerError.INVALID_REPLICA_ASSIGNMENT,
                    "the assignment lists " + manual.size() + " partitions; expected " + count);
        }
        List<List<Integer>> assignments = extendAssignments(batch, firstIndex, manual);
        for (List<Integer> replicas : assignments) {
            TopicValidation.checkAssignment(batch.getState(), replicas);
            if (replicas.size() != replicationFactor
                    || LeaderElections.listLiveIncarnations(batch.getImage(), replicas)
                                    .size()
                            < 2) {
                throw new RequestException(
                        ControllerError.INVALID_REPLICA_ASSIGNMENT,
                        "replicas=" + replicas + " must be " + replicationFactor
                                + " brokers, at least two of them live");
            }
        }
        return assignments;
    }

    /** Adds brokers to each assignment that has one or two replicas. */
    private List<List<Integer>> extendAssignments(WriteBatch batch, int firstIndex, List<List<Integer>> manual) {
        int minCount = TopicValidation.MIN_REPLICATION_FACTOR;
        if (manual.stream().allMatch(replicas -> replicas.isEmpty() || replicas.size() >= minCount)) {
            return manual;
        }
        Iterator<List<Integer>> placements = placerFactory
                .apply(batch.getState())
                .placePartitions(firstIndex, manual.size(), minCount)
                .iterator();
        List<List<Integer>> extended = new ArrayList<>();
        for (List<Integer> replicas : manual) {
            extended.add(Stream.concat(
                            replicas.stream(),
                            placements.next().stream().filter(brokerId -> !replicas.contains(brokerId)))
                    .limit(Math.max(minCount, replicas.size()))
                    .toList());
        }
        return extended;
    }

    /** R15: hidden topics take as much heap as others. */
    private static void checkLimit(MetadataImage image, Runnable check) {
        try {
            check.run();
        } catch (RequestException e) {
            int hiddenCount = image.listHiddenTopics().size();
            throw hiddenCount == 0
                    ? e
                    : e.withHint("this includes " + hiddenCount
                            + " deleted topics, which 'epochlog topic delete --purge' removes");
        }
    }

    /** R15: each replica takes heap on its broker. */
    private void checkPartitionLimits(WriteBatch batch, List<List<Integer>> assignments) {
        RequestException.requireWithinLimit(
                "clusterPartitionCount",
                batch.getState().getPartitionCount() + assignments.size(),
                limits.maxPartitionCount());
        Map<Integer, Integer> addedCounts = new TreeMap<>();
        assignments.forEach(replicas -> replicas.forEach(brokerId -> addedCounts.merge(brokerId, 1, Integer::sum)));
        addedCounts.forEach((brokerId, addedCount) ->
                TopicValidation.checkReplicaLimit(batch.getState(), brokerId, addedCount, limits));
    }

    /** R3: a new partition's ISR is its live replicas. */
    private void createPartitions(
            WriteBatch batch, UUID topicId, int firstIndex, long firstOffset, List<List<Integer>> assignments) {
        List<OffsetGap> gaps = firstOffset == 0
                ? List.of()
                : List.of(OffsetGap.createInitialGap(batch.getState().getFirstEpoch(), firstOffset));
        List<ControllerRecord> records = new ArrayList<>();
        int index = firstIndex;
        boolean isInternal =
                RequestException.requireTopic(batch.getImage(), topicId).isInternal();
        for (Assignment assignment :
                new ShardPlacer(batch.getState(), isDiskFull).placePartitions(isInternal, firstIndex, assignments)) {
            List<Integer> replicas = assignment.replicas();
            List<BrokerIncarnation> isr = LeaderElections.listLiveIncarnations(batch.getImage(), replicas);
            BrokerIncarnation leader = elections.selectLeader(batch, replicas, assignment::getShardIndex, isr);
            records.add(new ControllerRecord.ChangeImage(new MetadataRecord.PutPartition(
                    new PartitionId(topicId, index++),
                    new PartitionState(
                            replicas,
                            List.of(),
                            leader,
                            batch.getState().getFirstEpoch(),
                            0,
                            isr,
                            null,
                            -1,
                            -1,
                            0,
                            gaps,
                            0,
                            assignment.shardIndexes(),
                            List.of(),
                            List.of()))));
        }
        batch.addRecords(records);
    }

    private static int getReplicationFactor(Topic topic) {
        return topic.partitions().getFirst().getFinalReplicas().size();
    }
}
