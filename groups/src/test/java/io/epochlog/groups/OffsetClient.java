package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/** Commits and fetches the offsets of one group and topic, without being a member. */
public record OffsetClient(CoordinatorFixture fixture, String groupId, String topicName, Uuid topicId) {
    static final int LEADER_EPOCH = 7;

    public OffsetCommitRequestData createCommit(long offset, int... partitionIndexes) {
        return new OffsetCommitRequestData()
                .setGroupId(groupId)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(topicName)
                        .setTopicId(topicId)
                        .setPartitions(Arrays.stream(partitionIndexes)
                                .mapToObj(index -> new OffsetCommitRequestPartition()
                                        .setPartitionIndex(index)
                                        .setCommittedOffset(offset)
                                        .setCommittedLeaderEpoch(LEADER_EPOCH))
                                .toList())));
    }

    public CompletableFuture<Errors> sendCommit(OffsetCommitRequestData request, int version) {
        return fixture.<OffsetCommitResponseData>send(request, version)
                .thenApply(response -> Errors.forCode(
                        response.topics().getFirst().partitions().getFirst().errorCode()));
    }

    public Errors commitOffset(long offset, int... partitionIndexes) {
        return fixture.awaitResponse(sendCommit(createCommit(offset, partitionIndexes), 9));
    }

    /** Commits partition 0. */
    public Errors commitOffsetWithEpoch(long offset, int leaderEpoch) {
        OffsetCommitRequestData request = createCommit(offset, 0);
        request.topics().getFirst().partitions().getFirst().setCommittedLeaderEpoch(leaderEpoch);
        return fixture.awaitResponse(sendCommit(request, 7));
    }

    /** Without {@code partitionIndexes}, requests all offsets of the group. */
    CompletableFuture<OffsetFetchResponseGroup> sendFetch(int version, int... partitionIndexes) {
        OffsetFetchRequestTopics topic = new OffsetFetchRequestTopics()
                .setName(topicName)
                .setTopicId(topicId)
                .setPartitionIndexes(Arrays.stream(partitionIndexes).boxed().toList());
        OffsetFetchRequestData request = new OffsetFetchRequestData()
                .setGroups(List.of(new OffsetFetchRequestGroup()
                        .setGroupId(groupId)
                        .setTopics(partitionIndexes.length == 0 ? null : List.of(topic))));
        ApiMessage versionedRequest = OffsetFetchRequest.Builder.forTopicIdsOrNames(request, false)
                .build((short) version)
                .data();
        return fixture.<OffsetFetchResponseData>send(versionedRequest, version)
                .thenApply(response -> new OffsetFetchResponse(response, (short) version).group(groupId));
    }

    public OffsetFetchResponseGroup fetchGroup(int version, int... partitionIndexes) {
        return fixture.awaitResponse(sendFetch(version, partitionIndexes));
    }

    public List<Long> fetchOffsets(int... partitionIndexes) {
        OffsetFetchResponseGroup group = fetchGroup(9, partitionIndexes);
        assertThat(Errors.forCode(group.errorCode())).isEqualTo(Errors.NONE);
        return group.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .map(OffsetFetchResponsePartitions::committedOffset)
                .toList();
    }
}
