package io.epochlog.cli.consume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class EndConditionTest {
    private static final TopicPartition ASSIGNED = new TopicPartition("events", 0);
    private static final TopicPartition UNASSIGNED = new TopicPartition("events", 1);

    private Map<TopicPartition, OffsetAndMetadata> committedOffsets = Map.of();
    private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none") {
        // MockConsumer returns offset 0 for a committed partition that is not assigned.
        @Override
        public synchronized Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
            return committedOffsets;
        }
    };
    private int commitCount;

    @Test
    void commitsOnceAndNamesUnreadPartitionOfAnotherMember() {
        EndCondition end = createCondition(9, 2);

        assertThat(end.hasReachedEnd()).isFalse();
        assertThat(end.hasReachedEnd()).isFalse();
        assertThat(commitCount).isOne();
        assertThatThrownBy(() -> end.checkProgress("events", Duration.ZERO)).hasMessageContaining("events-1=2");
    }

    @Test
    void ignoresEmptyPartitionOfAnotherMember() {
        assertThat(createCondition(9, 9).hasReachedEnd()).isTrue();
    }

    @Test
    void acceptsPositionAboveInitialEndOnlyInsideTheLog() {
        EndCondition end = createCondition(100, 9);
        assertThat(end.hasReachedEnd()).isFalse();

        consumer.updateEndOffsets(Map.of(ASSIGNED, 100L));
        assertThat(end.hasReachedEnd()).isTrue();
    }

    @Test
    void ignoresUncommittedPartitionOfAnotherMemberWithLatestStartPolicy() {
        assertThat(createCondition(9, 2, "latest").hasReachedEnd()).isTrue();
    }

    @Test
    void waitsForCommittedOffsetOfAnotherMemberWithLatestStartPolicy() {
        EndCondition end = createCondition(9, 2, "latest");
        committedOffsets = Map.of(UNASSIGNED, new OffsetAndMetadata(5));
        assertThat(end.hasReachedEnd()).isFalse();

        committedOffsets = Map.of(UNASSIGNED, new OffsetAndMetadata(9));
        assertThat(end.hasReachedEnd()).isTrue();
    }

    private EndCondition createCondition(long position, long unassignedStartOffset) {
        return createCondition(position, unassignedStartOffset, "earliest");
    }

    private EndCondition createCondition(long position, long unassignedStartOffset, String startPolicy) {
        consumer.assign(List.of(ASSIGNED));
        consumer.seek(ASSIGNED, position);
        consumer.updateBeginningOffsets(Map.of(UNASSIGNED, unassignedStartOffset));
        consumer.updateEndOffsets(Map.of(ASSIGNED, 9L, UNASSIGNED, 9L));
        return new EndCondition(consumer, Map.of(ASSIGNED, 9L, UNASSIGNED, 9L), startPolicy, () -> commitCount++);
    }
}
