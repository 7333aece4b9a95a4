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
 * Keeps one administrative request from undoing a later one. Kafka's requests carry no time, so a request can be as old as its
 * connection. It is refused if another connection has set one of its resources to another value in that time, or has
 * deleted a topic of the same name.
 */
public final class ChangeOrder {
    private final ControllerState state;
    private final @Nullable RequestOrigin origin;
    private final List<ControllerRecord> records = new ArrayList<>();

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
        if (origin != null && origin.checkOnly()) {
            return new ControllerReply.Success();
        }
        ControllerReply reply = operation.get();
        order.records.forEach(batch::addVersion3Record);
        return reply;
    }

    /** Below feature version 3, no controller learns the changes that another has recorded. Call at each activation and upgrade. */
    public static void recordUnreplicatedChanges(WriteBatch batch) {

        batch.addVersion3Record(new ControllerRecord.AddUnknownChanges(
                RecentChanges.NO_CONNECTION, batch.getImage().getIndex()));
    }

    private void checkRequest(ControllerRequest request) {
        switch (request) {
            case ControllerRequest.CreateTopic create
            when !create.validateOnly() && state.getImage().findTopic(create.name()) == null ->
                addChange(describeTopic(create.name()), create.topicId());
            case ControllerRequest.DeleteTopic delete ->
                findTopicName(delete.topicId()).ifPresent(name -> {
                    addChange(describeTopic(name), request);
                    addChange(describeDeletion(name), request);
                });
            case ControllerRequest.UndeleteTopic undelete
            when findTopicName(undelete.topicId()).isEmpty() -> addChange(describeTopic(undelete.name()), request);
            case ControllerRequest.AlterTopicSettings alter
            when !alter.validateOnly() -> {
                Map<String, String> values = new TreeMap<>(alter.settings());
                alter.resetKeys().forEach(key -> values.putIfAbsent(key, "default"));
                values.forEach((key, value) -> addTopicChange(alter.topicId(), "setting=" + key.strip(), value));
            }
            case ControllerRequest.AlterClusterSettings alter
            when !alter.validateOnly() -> {
                Map<String, String> values = new TreeMap<>(alter.settings());
                alter.resetKeys().forEach(key -> values.putIfAbsent(key, "default"));
                values.forEach((key, value) ->
                        addChange("the cluster-wide setting=" + ClusterSettings.normalizeKey(key), value));
            }
            case ControllerRequest.AlterQuotas alter -> {
                Map<String, String> values = new TreeMap<>(alter.values());
                alter.removedKeys().forEach(key -> values.putIfAbsent(key, "default"));
                values.forEach((key, value) -> addChange("quota=" + key + " of " + alter.entity(), value));
            }
            case ControllerRequest.SetProtection protection ->
                addTopicChange(
                        protection.topicId(), "the protection by group=" + protection.groupId(), protection.enabled());
            case ControllerRequest.AddPartitions add when !add.validateOnly() -> checkNotRecreated(add.topicId());
            case ControllerRequest.DeleteRecords delete -> addRecordDeletion(delete);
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
            case ControllerRequest.AlterAcls alter ->
                alter.acls().forEach(acl -> addChange(acl.toString(), alter.present()));
            case ControllerRequest.AlterUser alter ->
                addChange("user=" + alter.userName(), List.of(alter.verifiers().hashCode(), alter.removedMechanisms()));
            case ControllerRequest.SetReassignmentThrottle _ -> addChange("the reassignment throttle", request);
            case ControllerRequest.SetDraining drain -> addChange("brokerId=" + drain.brokerId(), request);
            case ControllerRequest.Decommission(int brokerId) -> addChange("brokerId=" + brokerId, request);
            case ControllerRequest.CancelDecommission(int brokerId) -> addChange("brokerId=" + brokerId, request);
            default -> {}
        }
    }

    /** An explicit offset deletes the same records whenever it arrives, so it is recorded but not compared. */
    private void addRecordDeletion(ControllerRequest.DeleteRecords delete) {
        checkNotRecreated(delete.partitionId().topicId());
        String resource = "the log start of partition=" + delete.partitionId();
        UUID resourceHash = RecentChanges.createLogStartHash(computeHash(resource));
        if (delete.toHighWatermark()) {
            addChange(resource, resourceHash, delete.offset());
        } else {
            recordChange(resource, resourceHash, computeHash(String.valueOf(delete.offset())));
        }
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
        findTopicName(topicId).map(ChangeOrder::describeDeletion).ifPresent(resource -> {
            if (isForeignChange(findConcurrentChange(resource, computeHash(resource)))) {
                throw createConflict(resource);
            }
        });
    }

    private void addChange(String resource, Object value) {
        addChange(resource, computeHash(resource), value);
    }

    private void addChange(String resource, UUID resourceHash, Object value) {
        UUID valueHash = computeHash(value.toString());
        ControllerRecord.AddChange concurrent = findConcurrentChange(resource, resourceHash);
        if (concurrent != null && !concurrent.valueHash().equals(valueHash) && isForeignChange(concurrent)) {
            throw createConflict(resource);
        }
        recordChange(resource, resourceHash, valueHash);
    }

    private boolean isForeignChange(ControllerRecord.@Nullable AddChange concurrent) {
        return concurrent != null
                && !(origin != null && origin.overridesSameClient() && origin.clientHash() == concurrent.clientHash());
    }

    private void recordChange(String resource, UUID resourceHash, UUID valueHash) {
        // Repeating another connection's value does not entitle this connection's next request to replace it.
        long connectionId = origin == null || findConcurrentChange(resource, resourceHash) != null
                ? RecentChanges.NO_CONNECTION
                : origin.connectionId();
        records.add(new ControllerRecord.AddChange(
                resourceHash,
                valueHash,
                connectionId,
                origin == null ? 0 : origin.clientHash(),
                state.getImage().getIndex()));
    }

    private ControllerRecord.@Nullable AddChange findConcurrentChange(String resource, UUID resourceHash) {
        if (origin == null) {
            return null;
        }
        if (state.getRecentChanges().hasUnknownChanges(origin)
                || Generations.extractFromIndex(origin.imageIndex())
                        < state.getImage().getGeneration()) {
            throw createConflict(resource);
        }
        return state.getRecentChanges().findConcurrentChange(resourceHash, origin);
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
