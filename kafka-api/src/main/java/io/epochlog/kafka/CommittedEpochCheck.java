package io.epochlog.kafka;

import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.jspecify.annotations.Nullable;

/**
 * Reports a committed leader epoch that its partition has not reached, as in offsets copied from another cluster. A Java
 * consumer that resumes there discards all metadata as stale, and sends no request that a leader could refuse. Confined to
 * the state thread.
 */
final class CommittedEpochCheck {
    private final BrokerContext context;

    private record Position(String groupId, String topicName, Uuid topicId, int partitionIndex, int epoch) {}

    CommittedEpochCheck(BrokerContext context) {
        this.context = context;
    }

    void checkResponse(OffsetFetchRequestData request, OffsetFetchResponseData response) {
        Stream<Position> singleGroup = response.topics().stream()
                .flatMap(topic -> topic.partitions().stream()
                        .map(partition -> new Position(
                                request.groupId(),
                                topic.name(),
                                Uuid.ZERO_UUID,
                                partition.partitionIndex(),
                                partition.committedLeaderEpoch())));
        Stream<Position> severalGroups = response.groups().stream()
                .flatMap(group -> group.topics().stream()
                        .flatMap(topic -> topic.partitions().stream()
                                .map(partition -> new Position(
                                        group.groupId(),
                                        topic.name(),
                                        topic.topicId(),
                                        partition.partitionIndex(),
                                        partition.committedLeaderEpoch()))));
        Stream.concat(singleGroup, severalGroups)
                .filter(position -> describeProblem(position) != null)
                .findFirst()
                .ifPresent(position -> context.refresher().refreshImage(imageCurrent -> {
                    String problem = describeProblem(position);
                    if (imageCurrent && problem != null) {
                        context.refusals().recordRefusal(RefusalLog.Kind.UNKNOWN_COMMITTED_EPOCH, () -> problem);
                    }
                }));
    }

    private @Nullable String describeProblem(Position position) {
        Topic topic = KafkaIds.findTopic(context.getImage(), position.topicName(), position.topicId());
        PartitionState state = topic == null
                ? null
                : context.getImage().findPartition(new PartitionId(topic.id(), position.partitionIndex()));
        return topic == null || state == null || position.epoch() <= state.epoch()
                ? null
                : "Java consumers of group=%s cannot resume %s-%d: committed leaderEpoch=%d is above epoch=%d; run 'epochlog group reset-offsets'"
                        .formatted(
                                position.groupId(),
                                topic.name(),
                                position.partitionIndex(),
                                position.epoch(),
                                state.epoch());
    }
}
