package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData.TopicPartitions;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Members that follow the KIP-848 client protocol. Fails the test if a partition has two owners or a member is fenced. */
public final class SimulatedGroup {
    public final List<Member> members = new ArrayList<>();
    public long assignmentChangeCount;
    long commitCount;

    private final CoordinatorFixture fixture;
    private final String groupId;
    private final Map<Partition, Member> owners = new HashMap<>();
    private int createdMemberCount;

    public record Partition(Uuid topicId, int index) {}

    public SimulatedGroup(CoordinatorFixture fixture, String groupId) {
        this.fixture = fixture;
        this.groupId = groupId;
    }

    public Member addMember(List<String> topicNames) {
        return addMember(request -> request.setSubscribedTopicNames(topicNames));
    }

    /** {@code subscription} completes the member's first request. */
    public Member addMember(Consumer<ConsumerGroupHeartbeatRequestData> subscription) {
        Member member = new Member("member-" + createdMemberCount++, subscription);
        members.add(member);
        member.sendHeartbeat();
        return member;
    }

    public boolean isBalanced(int partitionCount) {
        int minimumCount = partitionCount / members.size();
        return owners.size() == partitionCount
                && members.stream()
                        .allMatch(member -> member.partitions.size() >= minimumCount
                                && member.partitions.size() <= minimumCount + 1);
    }

    /** Returns the virtual time that it took, in milliseconds. */
    public long awaitBalance(int partitionCount, long timeoutMs) {
        long startMs = fixture.simulation.getNowMs();
        while (!isBalanced(partitionCount)) {
            assertThat(fixture.simulation.getNowMs() - startMs)
                    .as("time to balance")
                    .isLessThan(timeoutMs);
            fixture.simulation.runForMs(50);
        }
        return fixture.simulation.getNowMs() - startMs;
    }

    void claimPartition(Partition partition, Member member) {
        assertThat(owners.put(partition, member)).as("other owner").isNull();
    }

    public final class Member {
        final String memberId;
        public List<Partition> partitions = List.of();
        private List<TopicPartitions> assignment = List.of();
        private final Consumer<ConsumerGroupHeartbeatRequestData> subscription;
        private int epoch;
        private boolean fullRequestRequired = true;
        private boolean acknowledgementRequired;
        private boolean stopped;

        private Member(String memberId, Consumer<ConsumerGroupHeartbeatRequestData> subscription) {
            this.memberId = memberId;
            this.subscription = subscription;
        }

        /** Stops without telling the coordinator. */
        public void crash() {
            stopped = true;
            partitions.forEach(owners::remove);
            members.remove(this);
        }

        public void leaveGroup(int leaveEpoch) {
            crash();
            ConsumerGroupHeartbeatRequestData request = createRequest().setMemberEpoch(leaveEpoch);
            subscription.accept(request);
            ConsumerGroupHeartbeatResponseData response;
            do {
                response = fixture.call(request, 1);
            } while (isRetriable(response.errorCode()));
        }

        void commitEveryMs(long intervalMs) {
            OffsetCommitRequestData request = new OffsetCommitRequestData()
                    .setGroupId(groupId)
                    .setMemberId(memberId)
                    .setGenerationIdOrMemberEpoch(epoch);
            partitions.forEach(partition -> request.topics()
                    .add(new OffsetCommitRequestTopic()
                            .setTopicId(partition.topicId())
                            .setPartitions(List.of(new OffsetCommitRequestPartition()
                                    .setPartitionIndex(partition.index())
                                    .setCommittedOffset(commitCount)))));
            fixture.<OffsetCommitResponseData>send(request, 10, response -> {
                commitCount +=
                        response.topics().getFirst().partitions().getFirst().errorCode() == 0 ? 1 : 0;
                fixture.simulation.scheduleMs(intervalMs, () -> commitEveryMs(intervalMs));
            });
        }

        private ConsumerGroupHeartbeatRequestData createRequest() {
            return new ConsumerGroupHeartbeatRequestData()
                    .setGroupId(groupId)
                    .setMemberId(memberId)
                    .setMemberEpoch(epoch);
        }

        private void sendHeartbeat() {
            if (stopped) {
                return;
            }
            ConsumerGroupHeartbeatRequestData request = createRequest();
            if (fullRequestRequired) {
                subscription.accept(request.setRebalanceTimeoutMs(300_000));
            }
            if (fullRequestRequired || acknowledgementRequired) {
                request.setTopicPartitions(assignment);
            }
            fixture.send(request, 1, this::handleResponse);
        }

        private void handleResponse(ConsumerGroupHeartbeatResponseData response) {
            if (stopped) {
                return;
            }
            fullRequestRequired = isRetriable(response.errorCode());
            if (fullRequestRequired) {
                fixture.simulation.scheduleMs(100, this::sendHeartbeat);
                return;
            }
            assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
            epoch = response.memberEpoch();
            acknowledgementRequired = response.assignment() != null && applyAssignment(response.assignment());
            fixture.simulation.scheduleMs(
                    acknowledgementRequired ? 1 : response.heartbeatIntervalMs(), this::sendHeartbeat);
        }

        private boolean applyAssignment(ConsumerGroupHeartbeatResponseData.Assignment newAssignment) {
            List<Partition> newPartitions = newAssignment.topicPartitions().stream()
                    .flatMap(topic -> topic.partitions().stream().map(index -> new Partition(topic.topicId(), index)))
                    .toList();
            if (new HashSet<>(newPartitions).equals(new HashSet<>(partitions))) {
                return false;
            }
            partitions.forEach(owners::remove);
            partitions = newPartitions;
            partitions.forEach(partition -> claimPartition(partition, this));
            assignment = newAssignment.topicPartitions().stream()
                    .map(topic ->
                            new TopicPartitions().setTopicId(topic.topicId()).setPartitions(topic.partitions()))
                    .toList();
            assignmentChangeCount++;
            return true;
        }

        private static boolean isRetriable(short errorCode) {
            return errorCode == Errors.NOT_COORDINATOR.code()
                    || errorCode == Errors.COORDINATOR_LOAD_IN_PROGRESS.code();
        }
    }
}
