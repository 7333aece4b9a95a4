package io.epochlog.controller.admin;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.RecentChanges;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.RequestOrigin;
import io.epochlog.metadata.setting.ClusterSettings;
import io.epochlog.metadata.setting.TopicConfig;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys of administrative requests under the rule for late requests. Kafka's requests carry no time, so a request can be as old as
 * its connection. It is refused if another connection has changed one of its keys in that time; {@link RecentChanges} knows that.
 */
public final class ChangeOrder {
    private static final String ACL_REMOVALS = "the ACLs";
    private static final String LOG_START_PREFIX = "the log start of partition=";

    private final ControllerState state;
    private final @Nullable RequestOrigin origin;
    private final List<ControllerRecord> records = new ArrayList<>();
    private boolean overridesSameClient;

    private ChangeOrder(ControllerState state, @Nullable RequestOrigin origin) {
        this.state = state;
        this.origin = origin;
    }

    /** Runs the operation of {@code request} and records its changes, or throws {@link RequestException} on a conflict. */
    public static ControllerReply executeRequest(
            WriteBatch batch,
            ControllerRequest request,
            @Nullable RequestOrigin origin,
            Supplier<ControllerReply> operation) {
        ChangeOrder order = new ChangeOrder(batch.getState(), origin);
        order.checkRequest(request);
        ControllerReply reply = operation.get();
        order.records.forEach(batch::addVersion3Record);
        return reply;
    }

    /** Like {@link #executeRequest}, without any effect. */
    public static ControllerReply checkConflicts(WriteBatch batch, ControllerRequest request, RequestOrigin origin) {
        new ChangeOrder(batch.getState(), origin).checkRequest(request);
        return new ControllerReply.Success();
    }

    /** Below feature version 3, no controller learns the changes that another has recorded. Call at each activation and upgrade. */
    public static void recordUnreplicatedChanges(WriteBatch batch) {

        batch.addVersion3Record(new ControllerRecord.AddUnknownChanges(
                RecentChanges.NO_CONNECTION, batch.getImage().getIndex()));
    }

    /** Has no default branch, so that each new request must state its keys. */
    private void checkRequest(ControllerRequest request) {
        switch (request) {
            case ControllerRequest.CreateTopic create -> {
                if (!create.validateOnly() && state.getImage().findTopic(create.name()) == null) {
                    allowOverride();
                    addChange(describeTopic(create.name()), create.topicId());
                }
            }
            case ControllerRequest.DeleteTopic delete -> addTopicDeletion(delete);
            case ControllerRequest.UndeleteTopic undelete -> {
                if (findTopicName(undelete.topicId()).isEmpty()) {
                    addChange(describeTopic(undelete.name()), request);
                    addUndeletion(undelete.topicId());
                }
            }
            case ControllerRequest.AlterTopicSettings alter -> addTopicSettings(alter);
            case ControllerRequest.AlterClusterSettings alter -> {
                if (!alter.validateOnly()) {
                    mergeValues(alter.settings(), alter.resetKeys())
                            .forEach((key, value) ->
                                    addChange("the cluster-wide setting=" + ClusterSettings.normalizeKey(key), value));
                }
            }
            case ControllerRequest.AlterQuotas alter ->
                mergeValues(alter.values(), alter.removedKeys())
                        .forEach((key, value) -> addChange("quota=" + key + " of " + alter.entity(), value));
            case ControllerRequest.SetProtection protection ->
                addTopicChange(
                        protection.topicId(), "the protection by group=" + protection.groupId(), protection.enabled());
            case ControllerRequest.AddPartitions add -> {
                if (!add.validateOnly()) {
                    checkNotRecreated(add.topicId());
                }
            }
            case ControllerRequest.DeleteRecords delete -> addRecordDeletion(delete);
            case ControllerRequest.UndeleteRecords undelete ->
                listTopicIds(undelete.startOffsets()).forEach(this::addUndeletion);
            case ControllerRequest.PurgeRecords purge ->
                listTopicIds(purge.startOffsets()).forEach(this::checkNotUndeleted);
            case ControllerRequest.Reassign move -> addPartitionChange(move.partitionId(), "assignment", request);
            case ControllerRequest.ReassignShards moves ->
                moves.targetsByPartition()
                        .forEach((partitionId, target) -> addPartitionChange(partitionId, "assignment", target));
            case ControllerRequest.CancelReassignment cancel ->
                addPartitionChange(cancel.partitionId(), "assignment", request);
            // Each forced election can drop other records, so no two count as the same value.
            case ControllerRequest.ForceElection force ->
                addPartitionChange(
                        force.partitionId(), "forced leader", state.getImage().getIndex());
            case ControllerRequest.AlterAcls alter -> addAcls(alter);
            case ControllerRequest.AlterUser alter ->
                addChange("user=" + alter.userName(), List.of(alter.verifiers().hashCode(), alter.removedMechanisms()));
            case ControllerRequest.SetReassignmentThrottle _ -> addChange("the reassignment throttle", request);
            case ControllerRequest.SetDraining drain -> addChange("brokerId=" + drain.brokerId(), request);
            case ControllerRequest.Decommission(int brokerId) -> addChange("brokerId=" + brokerId, request);
            case ControllerRequest.CancelDecommission(int brokerId) -> addChange("brokerId=" + brokerId, request);
            // Each names a registration, and says nothing about a later one.
            case ControllerRequest.DeclareLost _, ControllerRequest.DeclareStopped _ -> {}
            // These replace no data.
            case ControllerRequest.ElectPreferredLeader _,
                    ControllerRequest.FinalizeUpgrade _,
                    ControllerRequest.AddControllers _ -> {}
            // These only read.
            case ControllerRequest.RefreshMetadata _,
                    ControllerRequest.ListHiddenTopics _,
                    ControllerRequest.GetLineage _,
                    ControllerRequest.DescribeControllers _,
                    ControllerRequest.ListReassignments _ -> {}
            // Brokers send these on their own behalf.
            case ControllerRequest.AllocateProducerIds _,
                    ControllerRequest.BindProducerIds _,
                    ControllerRequest.StopBroker _,
                    ControllerRequest.SetListeners _,
                    ControllerRequest.RestoreLineages _,
                    ControllerRequest.ExpireRecords _,
                    ControllerRequest.RegisterBucket _,
                    ControllerRequest.CommitRemotePointer _ -> {}
        }
    }

    /** A hidden topic has no name, and can have been undeleted, written to and deleted again since a purge was sent. */
    private void addTopicDeletion(ControllerRequest.DeleteTopic delete) {
        if (delete.purge()) {
            checkNotUndeleted(delete.topicId());
        }
        findTopicName(delete.topicId()).ifPresent(name -> {
            addChange(describeTopic(name), delete);
            addChange(describeDeletion(name), delete);
        });
    }

    /** An explicit offset deletes the same records whenever it arrives, so it is not compared with other deletions. */
    private void addRecordDeletion(ControllerRequest.DeleteRecords delete) {
        checkNotRecreated(delete.partitionId().topicId());
        checkNotUndeleted(delete.partitionId().topicId());
        String resource = LOG_START_PREFIX + delete.partitionId();
        if (delete.toHighWatermark()) {
            addChange(resource, delete.offset());
        } else {
            recordChange(resource, delete.offset());
        }
    }

    /** A destructive setting must also follow the topic's creation, or it could delete records of a topic that its sender never saw. */
    private void addTopicSettings(ControllerRequest.AlterTopicSettings alter) {
        Topic topic = state.getImage().findTopic(alter.topicId());
        if (alter.validateOnly() || topic == null || topic.isHidden()) {
            return;
        }
        allowOverride();
        checkNotRecreated(topic.id());
        if (isDestructive(alter, topic.config())) {
            // A client that has created the topic itself may alter it over any of its connections.
            checkUnchanged(describeTopic(topic.name()));
            overridesSameClient &= origin != null && origin.overridesDestructively();
            checkNotUndeleted(topic.id());
        }
        mergeValues(alter.settings(), alter.resetKeys())
                .forEach((key, value) ->
                        addChange("setting=" + key.strip() + " of " + describeTopic(topic.name()), value));
    }

    /** The execution reports invalid settings, since a failed check would fail the request's other topics too. */
    private static boolean isDestructive(ControllerRequest.AlterTopicSettings alter, TopicConfig config) {
        try {
            return config.mergeSettings(alter.settings(), alter.resetKeys()).mayDeleteMoreThan(config);
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    /** A removal that precedes a late creation matches nothing, so all removals also share one key. */
    private void addAcls(ControllerRequest.AlterAcls alter) {
        if (alter.onlyRemovesPermissions()) {
            allowOverride();
        }
        if (!alter.present()) {
            recordChange(ACL_REMOVALS, false);
        } else if (alter.acls().stream()
                .anyMatch(
                        acl -> acl.allowed() && !state.getImage().getSecurity().containsAcl(acl))) {
            checkUnchanged(ACL_REMOVALS);
        }
        alter.acls().forEach(acl -> addChange(acl.toString(), alter.present()));
    }

    private void addUndeletion(UUID topicId) {
        checkNotUndeleted(topicId);
        recordChange(describeUndeletion(topicId), true);
    }

    private void checkNotUndeleted(UUID topicId) {
        checkUnchanged(describeUndeletion(topicId));
    }

    private void addPartitionChange(PartitionId partitionId, String property, Object value) {
        addTopicChange(partitionId.topicId(), "the " + property + " of partition=" + partitionId.index(), value);
    }

    private void addTopicChange(UUID topicId, String property, Object value) {
        checkNotRecreated(topicId);
        findTopicName(topicId).ifPresent(name -> addChange(property + " of " + describeTopic(name), value));
    }

    /** The broker resolved the topic's name only when the request arrived. */
    private void checkNotRecreated(UUID topicId) {
        findTopicName(topicId).map(ChangeOrder::describeDeletion).ifPresent(this::checkUnchanged);
    }

    private void checkUnchanged(String resource) {
        if (isForeignChange(findConcurrentChange(resource))) {
            throw createConflict(resource);
        }
    }

    private void addChange(String resource, Object value) {
        ControllerRecord.AddChange concurrent = findConcurrentChange(resource);
        if (concurrent != null
                && !concurrent.valueHash().equals(computeHash(value.toString()))
                && isForeignChange(concurrent)) {
            throw createConflict(resource);
        }
        recordChange(resource, value);
    }

    /** Lets the following keys ignore changes from the same address and {@code client.id}, if the broker has asked for that. */
    private void allowOverride() {
        overridesSameClient = origin != null && origin.overridesSameClient();
    }

    private boolean isForeignChange(ControllerRecord.@Nullable AddChange concurrent) {
        return concurrent != null
                && !(overridesSameClient && origin != null && origin.clientHash() == concurrent.clientHash());
    }

    private void recordChange(String resource, Object value) {
        // Repeating another connection's value does not entitle this connection's next request to replace it.
        long connectionId = origin == null || findConcurrentChange(resource) != null
                ? RecentChanges.NO_CONNECTION
                : origin.connectionId();
        records.add(new ControllerRecord.AddChange(
                hashResource(resource),
                computeHash(value.toString()),
                connectionId,
                origin == null ? 0 : origin.clientHash(),
                state.getImage().getIndex()));
    }

    private ControllerRecord.@Nullable AddChange findConcurrentChange(String resource) {
        if (origin == null) {
            return null;
        }
        if (state.getRecentChanges().hasUnknownChanges(origin)
                || Generations.extractFromIndex(origin.imageIndex())
                        < state.getImage().getGeneration()) {
            throw createConflict(resource);
        }
        return state.getRecentChanges().findConcurrentChange(hashResource(resource), origin);
    }

    private static Map<String, String> mergeValues(Map<String, String> values, List<String> resetKeys) {
        Map<String, String> merged = new TreeMap<>(values);
        resetKeys.forEach(key -> merged.putIfAbsent(key, "default"));
        return merged;
    }

    private static List<UUID> listTopicIds(Map<PartitionId, Long> offsets) {
        return offsets.keySet().stream().map(PartitionId::topicId).distinct().toList();
    }

    private Optional<String> findTopicName(UUID topicId) {
        return Optional.ofNullable(state.getImage().findTopic(topicId))
                .filter(topic -> !topic.isHidden())
                .map(Topic::name);
    }

    private static String describeTopic(String name) {
        return "topic=" + name;
    }

    private static String describeDeletion(String name) {
        return "the ID of " + describeTopic(name);
    }

    /** One key for all partitions, so that no request adds many keys. */
    private static String describeUndeletion(UUID topicId) {
        return "the undeleted records of topicId=" + topicId;
    }

    private static UUID hashResource(String resource) {
        UUID hash = computeHash(resource);
        return resource.startsWith(LOG_START_PREFIX) ? RecentChanges.createLogStartHash(hash) : hash;
    }

    private static UUID computeHash(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    private static RequestException createConflict(String resource) {
        return new RequestException(
                ControllerError.CONFLICTING_CHANGE,
                "the request was refused, because another connection may have changed " + resource
                        + " after it was sent; repeat the request if it still applies");
    }
}
