package io.epochlog.controller.admin;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.PartitionTransitions;
import io.epochlog.controller.election.RollbackGuard;
import io.epochlog.controller.placement.TopicValidation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.metadata.setting.TopicSetting;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The controller's part in tiered storage. A resend of each request is harmless. */
public final class RemoteOperations {
    private RemoteOperations() {}

    public static void registerBucket(WriteBatch batch, ControllerRequest.RegisterBucket request) {
        TopicValidation.checkFeatureVersion4("a bucket", batch.getImage().getFeatureVersion());
        if (batch.getImage().getRemote().bucketName().isEmpty()) {
            batch.changeImage(new MetadataRecord.SetBucket(request.bucketName()));
        }
    }

    /** S5: a compare-and-set on the leader epoch and the parent pointer. S8: no later leader exposes an offset below the pointer's start. */
    public static void commitPointer(WriteBatch batch, ControllerRequest.CommitRemotePointer request) {
        PartitionId partitionId = request.partitionId();
        PartitionState partition = RequestException.requirePartition(batch.getImage(), partitionId);
        RemotePointer current = batch.getImage().getRemote().getPointer(partitionId);
        if (!isCurrent(request, partition, current) || RollbackGuard.isUnconfirmed(batch.getState(), partition)) {
            throw new RequestException(
                    ControllerError.STALE_EPOCH,
                    "epoch=" + request.epoch() + " and parentAttemptId=" + request.parentAttemptId()
                            + " are not the partition's confirmed epoch=" + partition.epoch() + " and attemptId="
                            + current.attemptId());
        }
        batch.changeImage(new MetadataRecord.PutRemotePointer(partitionId, request.pointer()));
        if (request.pointer().startOffset() > partition.minLogStartOffset()) {
            batch.putPartition(
                    partitionId,
                    PartitionTransitions.deleteRecords(
                            partition, request.pointer().startOffset()));
        }
    }

    /** Checks the settings that are to succeed {@code previous}, which is {@link TopicConfig#DEFAULTS} for a new topic. */
    static void checkSettings(MetadataImage image, String topicName, TopicConfig previous, TopicConfig config) {
        String problem = findProblem(image, topicName, previous, config);
        if (problem != null) {
            throw new RequestException(ControllerError.INVALID_CONFIG, "topic '" + topicName + "': " + problem);
        }
    }

    private static boolean isCurrent(
            ControllerRequest.CommitRemotePointer request, PartitionState partition, RemotePointer current) {
        return request.epoch() == partition.epoch() && request.parentAttemptId() == current.attemptId();
    }

    private static @Nullable String findProblem(
            MetadataImage image, String topicName, TopicConfig previous, TopicConfig config) {
        if (!config.isRemoteStorageEnabled()) {
            if (previous.isRemoteStorageEnabled()) {
                return "remote.storage.enable cannot be turned off, because the bucket can hold the only copy of records";
            }
            // A cluster-wide local retention applies to the topics that have remote storage.
            return Stream.of(TopicSetting.LOCAL_RETENTION_MS, TopicSetting.LOCAL_RETENTION_BYTES)
                    .filter(setting -> Long.parseLong(config.overrides().getOrDefault(setting.getKey(), "-1")) >= 0)
                    .map(setting -> setting.getKey() + " requires remote.storage.enable=true")
                    .findFirst()
                    .orElse(null);
        }
        if (topicName.equals(Topic.OFFSETS_TOPIC_NAME) || config.mayHaveCompactedRecords()) {
            return "remote.storage.enable=true is invalid for a topic that is or was compacted (cleanup.policy=compact)";
        }
        return image.getRemote().bucketName().isEmpty()
                ? "remote.storage.enable=true needs a bucket, and no broker has reached one that passes its check; set object.store.bucket on all brokers, and see their logs"
                : null;
    }
}
