package io.epochlog.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.bench.TestWorkloads;
import io.epochlog.bench.workload.RecordCodec;
import io.epochlog.bench.workload.RecordIdentity;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VerifierTest {
    private final List<RecordIdentity> log = TestObserver.createLog(6);
    private TestObserver observer = new TestObserver(TestWorkloads.createWorkload(), false);

    @Test
    void acceptsCorrectHistoryAndCountsRedeliveriesApart() {
        observer.deliver(0, log, IntStream.range(0, 4));
        acknowledgeLog();
        observer.verifier.recordCommit(0, 0, 2);
        observer.deliver(0, log, IntStream.range(2, 6));
        assertThat(observer.verifier.isDrained()).isFalse();
        observer.deliverAll(1, log);
        observer.verifier.checkLogEndOffsets(() -> new long[] {6, 0});
        assertThat(observer.verifier.isDrained()).isTrue();
        assertThat(observer.verifier.finish()).isEqualTo(new Verification(6, 6, 0, 12, 2, 0, Map.of(), List.of()));
    }

    @Test
    void detectsChangedContent() {
        byte[] value = observer.codec.encodeValue(log.getFirst());
        value[60]++;
        observer.verifier
                .createAssignmentCheck(0, 0)
                .checkDelivery(0, ByteBuffer.wrap(RecordCodec.encodeKey(7)), ByteBuffer.wrap(value));
        assertViolations(ViolationKind.CORRUPT);
    }

    @Test
    void detectsRecordsAtOtherOffsetsThanAcknowledged() {
        acknowledgeLog();
        Collections.swap(log, 2, 3);
        deliverToBothGroups();
        assertViolations(ViolationKind.REPLACED);
    }

    @Test
    void detectsTwoAcknowledgementsOfOneOffset() {
        observer.acknowledge(log.get(0), 0);
        observer.acknowledge(log.get(1), 0);
        assertThat(observer.verifier.getProgress().violationsByKind()).containsOnlyKeys(ViolationKind.REPLACED);
    }

    @Test
    void detectsRedeliveryOfAnotherRecord() {
        deliverToBothGroups();
        log.set(5, TestWorkloads.createRecord(1, 9));
        observer.deliver(0, log, IntStream.of(4, 5));
        assertViolations(ViolationKind.REPLACED);
    }

    @Test
    void detectsTrailingDuplicateInTheLog() {
        acknowledgeLog();
        deliverToBothGroups();
        log.add(log.get(5));
        observer.verifier.checkLogEndOffsets(() -> new long[] {7, 0});
        assertThat(observer.verifier.isDrained()).isFalse();
        deliverToBothGroups();
        assertViolations(ViolationKind.DUPLICATE);
    }

    @Test
    void detectsRepeatedDeliveryWithinOneAssignment() {
        observer.deliver(0, log, IntStream.of(0, 1, 2, 2, 3, 4, 5));
        observer.deliverAll(1, log);
        assertViolations(ViolationKind.DUPLICATE);
    }

    @Test
    void detectsReorderedLog() {
        Collections.swap(log, 0, 2);
        deliverToBothGroups();
        assertViolations(ViolationKind.ORDER);
    }

    @Test
    void detectsOffsetsOutOfSequenceOrderButAcceptsLateAcknowledgement() {
        observer.acknowledge(log.get(2), 2);
        observer.acknowledge(log.get(0), 0);
        assertThat(observer.verifier.getProgress().violationCount()).isZero();
        observer.acknowledge(log.get(4), 1);
        assertThat(observer.verifier.getProgress().violationsByKind()).containsOnlyKeys(ViolationKind.ORDER);
    }

    @Test
    void detectsGap() {
        observer.deliver(0, log, IntStream.of(0, 1, 4, 5));
        observer.deliverAll(1, log);
        assertThat(observer.verifier.finish().examples())
                .containsExactly(
                        "GAP in topic 0 partition 0: group 0 received offset 4 after offset 1",
                        "MISSING in topic 0 partition 0: group 0 did not receive offsets 2 to 3");
    }

    @Test
    void detectsOffsetsSkippedBetweenAssignments() {
        observer.deliver(0, log, IntStream.of(0, 1));
        observer.deliver(0, log, IntStream.of(3, 4, 5));
        observer.deliverAll(1, log);
        assertViolations(ViolationKind.MISSING);
    }

    @Test
    void detectsAcknowledgedRecordThatOneGroupMisses() {
        acknowledgeLog();
        observer.deliverAll(0, log);
        observer.deliver(1, log, IntStream.range(0, 5));
        assertViolations(ViolationKind.MISSING);
    }

    @Test
    void detectsTailLostAfterDelivery() {
        acknowledgeLog();
        deliverToBothGroups();
        observer.verifier.checkLogEndOffsets(() -> new long[] {5, 0});
        assertViolations(ViolationKind.LOST);
    }

    @Test
    void acknowledgementWithoutOffsetRequiresTheRecordInTheLog() {
        acknowledgeLog();
        observer.acknowledge(TestWorkloads.createRecord(0, 3), -1);
        deliverToBothGroups();
        assertViolations(ViolationKind.LOST);

        observer = new TestObserver(TestWorkloads.createWorkload(), false);
        IntStream.range(0, 6).forEach(offset -> observer.acknowledge(log.get(offset), offset == 2 ? -1 : offset));
        deliverToBothGroups();
        assertThat(observer.verifier.finish().violationCount()).isZero();
    }

    @Test
    void detectsLostCommit() {
        deliverToBothGroups();
        observer.verifier.recordCommit(0, 0, 4);
        observer.deliver(0, log, IntStream.range(3, 6));
        assertViolations(ViolationKind.COMMIT_LOST);
    }

    @Test
    void detectsImpossibleOffset() {
        observer.acknowledge(log.getFirst(), Long.MAX_VALUE);
        assertViolations(ViolationKind.INVALID_OFFSET);
    }

    @Test
    void onlyRetentionLetsTheReplayGroupStartLate() {
        for (String topicSetting :
                List.of("topic.retention.ms=1000", "topic.retention.ms=-1", "topic.segment.ms=1000")) {
            observer = new TestObserver(TestWorkloads.createWorkload("replay_at_s=1", topicSetting), false);
            deliverToBothGroups();
            observer.deliver(2, log, IntStream.range(3, 6));
            assertThat(observer.verifier.finish().violationCount())
                    .isEqualTo(topicSetting.equals("topic.retention.ms=1000") ? 0 : 1);
        }
    }

    private void acknowledgeLog() {
        IntStream.range(0, log.size()).forEach(offset -> observer.acknowledge(log.get(offset), offset));
    }

    private void deliverToBothGroups() {
        observer.deliverAll(0, log);
        observer.deliverAll(1, log);
    }

    private void assertViolations(ViolationKind... expectedKinds) {
        assertThat(observer.verifier.finish().violationsByKind()).containsOnlyKeys(expectedKinds);
    }
}
