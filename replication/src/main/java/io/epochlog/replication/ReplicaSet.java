package io.epochlog.replication;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.PartitionView;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.replication.api.PartitionFollower;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.common.LogHolders;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.replication.follower.Follower;
import io.epochlog.replication.follower.FollowerSet;
import io.epochlog.replication.leader.Leader;
import io.epochlog.replication.leader.LeaderSet;
import io.epochlog.replication.replica.DeferredLeader;
import io.epochlog.replication.replica.LineageTruncation;
import io.epochlog.replication.replica.PrunedEpochs;
import io.epochlog.replication.replica.RecoveryCandidate;
import io.epochlog.replication.replica.RemoteRestore;
import io.epochlog.replication.replica.Replica;
import io.epochlog.replication.replica.Role;
import io.epochlog.replication.transaction.Participants;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.api.PartitionLog;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The replicas of one shard in one incarnation: gives each the role that the metadata assigns, and deletes data (R12). */
final class ReplicaSet {
    private final ReplicationContext context;
    private final Consumer<PartitionLeader> leadershipListener;
    private final Map<PartitionId, Replica> replicas = new LinkedHashMap<>();
    private final ShardGuard guard;
    private final RetiredLogs retiredLogs;
    private final LeaderSet leaders;
    private final FollowerSet followers;
    private @Nullable Runnable closeCallback;
    /** Replicas that are not deleted yet, and whose records the updates omit. */
    private final Set<PartitionId> unassignedIds = new TreeSet<>();

    private boolean closed;

    ReplicaSet(
            ReplicationContext context,
            LogHolders holders,
            Participants participants,
            Consumer<PartitionLeader> leadershipListener) {
        guard = new ShardGuard(context, holders);
        retiredLogs = new RetiredLogs(
                context, partitionId -> applyPartition(context.controller().getImage(), partitionId));
        this.context = context;
        this.leadershipListener = leadershipListener;
        leaders = new LeaderSet(context, participants);
        followers = new FollowerSet(context);
    }

    ReplicationContext getContext() {
        return context;
    }

    LeaderSet getLeaders() {
        return leaders;
    }

    FollowerSet getFollowers() {
        return followers;
    }

    @Nullable
    PartitionFollower findFollower(PartitionId partitionId, int epoch) {
        Replica replica = replicas.get(partitionId);
        return replica != null && replica.getRole() instanceof Follower follower && follower.getEpoch() == epoch
                ? follower.openReads()
                : null;
    }

    int countMisplacedLogs() {
        return guard.countMisplacedLogs();
    }

    /** Applies the whole image, to the partitions that it assigns here and to the logs that are on disk. */
    void applyImage(MetadataImage image) {
        context.store().recordMetadataIndex(image.getIndex(), image.getHistory().getActivationStamp());
        for (Topic topic : image.getTopics()) {
            applyTopic(image, topic);
        }
        context.store().listPartitions().forEach(partitionId -> applyPartition(image, partitionId));
    }

    void applyUpdate(MetadataUpdate update) {
        leaders.recordMetadataUpdate();
        MetadataImage image = update.image();
        context.store().recordMetadataIndex(image.getIndex(), image.getHistory().getActivationStamp());
        unassignedIds.removeIf(partitionId -> context.store().findLog(partitionId) == null);
        unassignedIds.stream()
                .filter(update::hasChangedPartition)
                .toList()
                .forEach(partitionId -> applyPartition(image, partitionId));
        Set<Integer> changedBrokerIds = new TreeSet<>();
        boolean topicsRemoved = false;
        for (MetadataRecord record : update.records()) {
            if (record instanceof MetadataRecord.PutPartition put) {
                if (isAssignedHere(put.state()) || replicas.containsKey(put.partitionId())) {
                    applyPartition(image, put.partitionId());
                }
            } else if (record instanceof MetadataRecord.PutTopic put) {
                applySettings(update, put.topicId());
            } else if (record instanceof MetadataRecord.SetClusterSettings) {
                image.getTopics().forEach(topic -> applySettings(update, topic.id()));
            } else if (record instanceof MetadataRecord.PutBroker put) {
                changedBrokerIds.add(put.broker().identity().brokerId());
            } else if (record instanceof MetadataRecord.RemoveTopic
                    || record instanceof MetadataRecord.RetireTopicIds) {
                // A snapshot has no RemoveTopic for a retired ID.
                topicsRemoved = true;
            }
        }
        reportHiddenEnds(update);
        if (topicsRemoved) {
            context.store().listPartitions().stream()
                    .filter(partitionId -> image.isTopicDeleted(partitionId.topicId()))
                    .forEach(partitionId -> {
                        closeRole(partitionId, -1);
                        reportDeletedEnd(image, partitionId);
                        deleteReplica(partitionId, -1);
                    });
        }
        leaders.handleBrokerChanges(changedBrokerIds);
        followers.reviewElectionWaiters();
    }

    void handleTick() {
        leaders.handleTick();
        followers.handleTick();
        retiredLogs.verifyNextLog();
        context.proposals().handleTick();
    }

    /** Ends every role, and runs {@code onIdle} once no log is being changed. */
    void close(Runnable onIdle) {
        closed = true;
        replicas.values().forEach(replica -> replica.closeRole(-1));
        replicas.values().forEach(Replica::abandonWaitingRewrite);
        leaders.close();
        followers.close();
        retiredLogs.close();
        context.proposals().close();
        closeCallback = onIdle;
        completeClose();
    }

    private void completeClose() {
        Runnable callback = closeCallback;
        if (callback != null && replicas.values().stream().noneMatch(Replica::isRewriting)) {
            closeCallback = null;
            callback.run();
        }
    }

    private void applySettings(MetadataUpdate update, UUID topicId) {
        Topic topic = update.image().findTopic(topicId);
        Topic previousTopic = update.previousImage().findTopic(topicId);
        if (topic != null
                && previousTopic != null
                && (!topic.config().equals(previousTopic.config()) || topic.isHidden() != previousTopic.isHidden())) {
            applyTopic(update.image(), topic);
        }
    }

    private void applyTopic(MetadataImage image, Topic topic) {
        PartitionView view = new PartitionView();
        for (int index = 0; view.wrapPartition(topic, index); index++) {
            if (view.hasReplica(context.identity().brokerId()) && isAssignedHere(view.createState())) {
                applyPartition(image, new PartitionId(topic.id(), index));
            }
        }
    }

    private void applyPartition(MetadataImage image, PartitionId partitionId) {
        PartitionState state = image.findPartition(partitionId);
        boolean established = replicas.containsKey(partitionId) && !unassignedIds.contains(partitionId);
        if (state == null || established || !isAssignedHere(state) || !guard.mayBeMoving(partitionId)) {
            assignRole(image, partitionId);
            return;
        }
        context.controller().awaitStableMetadata(() -> {
            MetadataImage latestImage = context.controller().getImage();
            PartitionState latestState = latestImage.findPartition(partitionId);
            if (!closed
                    && latestState != null
                    && latestState.epoch() == state.epoch()
                    && guard.requestLog(partitionId, latestState)) {
                assignRole(latestImage, partitionId);
            }
        });
    }

    private void assignRole(MetadataImage image, PartitionId partitionId) {
        Topic topic = image.findTopic(partitionId.topicId());
        PartitionState state = image.findPartition(partitionId);
        if (topic == null || state == null) {
            // R12: data that the metadata does not mention is kept.
            if (image.isTopicDeleted(partitionId.topicId())) {
                deleteReplica(partitionId, -1);
            }
            return;
        }
        if (guard.isLogMisplaced(partitionId, state)) {
            unassignedIds.add(partitionId);
            closeRole(partitionId, state.epoch());
            return;
        } else if (isAssignedHere(state)) {
            unassignedIds.remove(partitionId);
            retiredLogs.removeLog(partitionId);
        } else {
            unassignedIds.add(partitionId);
            PartitionLog log = context.store().findLog(partitionId);
            if (log != null && !LineageTruncation.isRequiredToDelete(log, state)) {
                retiredLogs.addLog(partitionId);
            }
            if (log == null
                    || !LineageTruncation.isRequiredToDelete(log, state)
                    || retiredLogs.isTruncated(partitionId, state.epoch())) {
                deleteReplica(partitionId, state.epoch());
                return;
            }
        }
        Replica replica =
                replicas.computeIfAbsent(partitionId, id -> new Replica(guard.getOrCreateLog(id), this::handleRewrite));
        if (state.isEpochStarted() && state.isr().contains(context.identity())) {
            context.continuousIds().add(partitionId);
        }
        Role role = replica.getRole();
        if (role != null && role.getEpoch() == state.epoch()) {
            role.handleMetadata(topic, state);
            return;
        }
        replica.closeRole(state.epoch());
        if (!replica.isRewriting()) {
            beginRole(replica, state);
        }
    }

    private void beginRole(Replica replica, PartitionState state) {
        PrunedEpochs.pruneHistory(context, replica.getLog(), state);
        BrokerIncarnation leaderIdentity = state.leader();
        if (!isAssignedHere(state)) {
            PartitionId partitionId = replica.getLog().getPartitionId();
            truncateToLineage(replica, state, () -> {
                retiredLogs.recordTruncation(partitionId, state.epoch());
                deleteReplica(partitionId, state.epoch());
            });
        } else if (leaderIdentity == null) {
            replica.beginRole(new RecoveryCandidate(context, replica.getLog(), state.epoch()));
        } else if (leaderIdentity.equals(context.identity())) {
            if (LineageTruncation.isRequiredToLead(replica.getLog(), state)
                    && !LineageTruncation.isElectedOffsetsLog(context, replica.getLog(), state)) {
                truncateToLineage(replica, state, () -> restoreUploadedRecords(replica, state));
            } else {
                restoreUploadedRecords(replica, state);
            }
        } else if (leaderIdentity.brokerId() != context.identity().brokerId()) {
            replica.beginRole(followers.addFollower(replica, leaderIdentity, state));
        }
        // R2: a leadership of this broker's previous incarnation gives no role until the next election.
    }

    private void restoreUploadedRecords(Replica replica, PartitionState state) {
        if (!RemoteRestore.isRequired(context, replica.getLog(), state)) {
            beginLeadershipWhenStable(replica, state);
            return;
        }
        RemoteRestore restore =
                new RemoteRestore(context, replica, state, () -> beginLeadershipWhenStable(replica, state));
        replica.beginRole(restore);
        restore.start();
    }

    private void truncateToLineage(Replica replica, PartitionState state, Runnable onDurable) {
        LineageTruncation truncation = new LineageTruncation(context, replica, state, onDurable);
        replica.beginRole(truncation);
        truncation.start();
    }

    /**
     * R16: a leader must not expose records whose deletion was acknowledged, nor delete records for a request that a recovery
     * can undo. Only stable metadata distinguishes the two. A log that has applied every deletion does not wait.
     */
    private void beginLeadershipWhenStable(Replica replica, PartitionState state) {
        if (state.minLogStartOffset() <= replica.getLog().getLogStartOffset()) {
            beginLeadership(replica);
            return;
        }
        DeferredLeader deferred = new DeferredLeader(state.epoch(), () -> beginLeadership(replica));
        replica.beginRole(deferred);
        context.controller().awaitStableLogStarts(deferred::startUnlessClosed);
    }

    /** Reads the image again, because the topic's settings and the partition's version can change within the epoch. */
    private void beginLeadership(Replica replica) {
        PartitionId partitionId = replica.getLog().getPartitionId();
        Topic topic = Objects.requireNonNull(context.controller().getImage().findTopic(partitionId.topicId()));
        Leader leader =
                leaders.addLeader(replica.getLog(), topic, topic.partitions().get(partitionId.index()));
        replica.beginRole(leader);
        leadershipListener.accept(leader);
    }

    private void handleRewrite(Replica replica) {
        if (closed) {
            completeClose();
        } else if (replica.getRole() == null) {
            applyPartition(context.controller().getImage(), replica.getLog().getPartitionId());
        }
    }

    /** R17: hiding a topic ends each of its epochs, and no client writes to the later ones. */
    private void reportHiddenEnds(MetadataUpdate update) {
        for (MetadataRecord record : update.records()) {
            if (record instanceof MetadataRecord.PutTopic put) {
                Topic topic = update.image().findTopic(put.topicId());
                Topic previous = update.previousImage().findTopic(put.topicId());
                if (topic != null
                        && previous != null
                        && topic.getUndeleteState().deletionIndex()
                                > previous.getUndeleteState().deletionIndex()) {
                    IntStream.range(0, topic.partitions().size())
                            .forEach(index -> reportDeletedEnd(update.image(), new PartitionId(topic.id(), index)));
                }
            }
        }
    }

    /** R12: the topic's successor starts above this offset. The role must have ended, so that no later record commits in its epoch. */
    private void reportDeletedEnd(MetadataImage image, PartitionId partitionId) {
        Replica replica = replicas.get(partitionId);
        if (replica != null && !replica.isRewriting() && image.getFeatureVersion() >= FeatureVersion.V4) {
            context.proposals()
                    .sendOnce(new PartitionProposal.ReportDeletedEnd(
                            partitionId, replica.getLog().getLogEndOffset(), image.getIndex()));
        }
    }

    /** R16: a recovery could undo the removal and then count this log as intact, so it stays until the removal is stable. */
    private void deleteReplica(PartitionId partitionId, int knownEpoch) {
        closeRole(partitionId, knownEpoch);
        context.controller().awaitStableMetadata(() -> deleteLogIfUnused(partitionId));
    }

    private void closeRole(PartitionId partitionId, int knownEpoch) {
        Replica replica = replicas.get(partitionId);
        if (replica != null) {
            replica.closeRole(knownEpoch);
        }
    }

    /** Deletion evidence (R12): the topic's removal, or an assignment without this shard and an intact copy elsewhere. An unknown topic is neither. */
    private void deleteLogIfUnused(PartitionId partitionId) {
        MetadataImage image = context.controller().getImage();
        PartitionState state = image.findPartition(partitionId);
        boolean removed = state == null
                ? image.isTopicDeleted(partitionId.topicId())
                : !isAssignedHere(state) && !guard.isLogMisplaced(partitionId, state);
        Replica replica = replicas.get(partitionId);
        if (!closed
                && removed
                && (replica == null || replica.getRole() == null)
                && (state == null || retiredLogs.requestDeletion(partitionId, state))) {
            replicas.remove(partitionId);
            context.continuousIds().remove(partitionId);
            guard.deleteLog(partitionId);
            retiredLogs.recordDeletion(
                    partitionId,
                    state != null
                            && state.replicas().contains(context.identity().brokerId()));
        }
    }

    private boolean isAssignedHere(PartitionState state) {
        return context.isAssignedHere(state);
    }
}
