package io.epochlog.kafka;

import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to return a committed leader epoch that its partition has not reached, as in offsets copied from another cluster. A
 * Java consumer that resumed there would discard all metadata as stale, and send no request that a leader could refuse.
 * Confined to the state thread.
 */
final class CommittedEpochCheck {
    private static final short FIRST_VERSION_WITH_EPOCHS = 5;

    private final BrokerContext context;

    private record Position(
            String groupId,
            String topicName,
            Uuid topicId,
            int partitionIndex,
            int epoch,
            Consumer<Short> errorSetter) {}

    CommittedEpochCheck(BrokerContext context) {
        this.context = context;
    }

    /** Listings of all partitions stay complete: consumers name theirs, and an operator needs the offset to reset it. */
    void sendCheckedResponse(Exchange exchange, OffsetFetchRequestData request, OffsetFetchResponseData response) {
        List<Position> suspectPositions = streamPositions(request, response)
                .filter(position -> describeProblem(position) != null)
                .toList();
        if (suspectPositions.isEmpty()) {
            exchange.sendResponse(response);
            return;
        }
        boolean namesPartitions = namesPartitions(request);
        context.refresher().refreshImage(imageCurrent -> {
            if (imageCurrent) {
                reportPositions(
                        suspectPositions, namesPartitions && exchange.getVersion() >= FIRST_VERSION_WITH_EPOCHS);
            }
            exchange.sendResponse(response);
        });
    }

    private static boolean namesPartitions(OffsetFetchRequestData request) {
        return request.topics() != null && request.groups().stream().allMatch(group -> group.topics() != null);
    }

    private void reportPositions(List<Position> suspectPositions, boolean refused) {
        List<Position> positions = suspectPositions.stream()
                .filter(position -> describeProblem(position) != null)
                .toList();
        if (refused) {
            positions.forEach(position -> position.errorSetter().accept(Errors.UNKNOWN_LEADER_EPOCH.code()));
        }
        if (!positions.isEmpty()) {
            context.refusals()
                    .recordRefusal(
                            RefusalLog.Kind.UNKNOWN_COMMITTED_EPOCH,
                            () -> String.valueOf(describeProblem(positions.getFirst())));
        }
    }

    private static Stream<Position> streamPositions(OffsetFetchRequestData request, OffsetFetchResponseData response) {
        Stream<Position> singleGroup = response.topics().stream()
                .flatMap(topic -> topic.partitions().stream()
                        .map(partition -> new Position(
                                request.groupId(),
                                topic.name(),
                                Uuid.ZERO_UUID,
                                partition.partitionIndex(),
                                partition.committedLeaderEpoch(),
                                partition::setErrorCode)));
        Stream<Position> severalGroups = response.groups().stream()
                .flatMap(group -> group.topics().stream()
                        .flatMap(topic -> topic.partitions().stream()
                                .map(partition -> new Position(
                                        group.groupId(),
                                        topic.name(),
                                        topic.topicId(),
                                        partition.partitionIndex(),
                                        partition.committedLeaderEpoch(),
                                        partition::setErrorCode))));
        return Stream.concat(singleGroup, severalGroups);
    }

    private @Nullable String describeProblem(Position position) {
        Topic topic = KafkaIds.findTopic(context.getImage(), position.topicName(), position.topicId());
        PartitionState state = topic == null
                ? null
                : context.getImage().findPartition(new PartitionId(topic.id(), position.partitionIndex()));
        return topic == null || state == null || position.epoch() <= state.epoch()
                ? null
                : "consumers of group=%s cannot resume %s-%d: committed leaderEpoch=%d is above epoch=%d; run 'epochlog group reset-offsets'"
                        .formatted(
                                position.groupId(),
                                topic.name(),
                                position.partitionIndex(),
                                position.epoch(),
                                state.epoch());
    }
}
