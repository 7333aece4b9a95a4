package io.epochlog.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.bench.TestWorkloads;
import io.epochlog.bench.workload.RecordIdentity;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Group 0 has read offsets 0 to 3. A forced election keeps 0 and 1, and two more records follow the gap. */
class OffsetGapTest {
    private static final long GAP_END = 1_000_000_000_000L;

    private final List<RecordIdentity> records = TestObserver.createLog(6);
    private final TestObserver observer = new TestObserver(TestWorkloads.createWorkload(), false);
    private final Verifier.AssignmentCheck earlyConsumer = observer.verifier.createAssignmentCheck(0, 0);

    @BeforeEach
    void observeFirstRecords() {
        LongStream.range(0, 4).forEach(offset -> observer.acknowledge(getRecord(offset), offset));
        deliverOffsets(earlyConsumer, 0, 1, 2, 3);
        observer.verifier.recordCommit(0, 0, 4);
    }

    @Test
    void acceptsDeclaredGap() {
        observer.verifier.declareOffsetGap(0, 2, GAP_END);
        assertThat(finishHistory(0, 1, GAP_END, GAP_END + 1)).isEmpty();
    }

    @Test
    void rejectsUndeclaredGap() {
        observer.verifier.declareOffsetGap(1, 0, GAP_END);
        assertThat(finishHistory(0, 1, GAP_END, GAP_END + 1))
                .contains(ViolationKind.INVALID_OFFSET, ViolationKind.LOST, ViolationKind.MISSING);
    }

    @Test
    void rejectsLossBeforeTheDeclaredGap() {
        observer.verifier.declareOffsetGap(0, 3, GAP_END);
        assertThat(finishHistory(0, 1, GAP_END, GAP_END + 1)).containsOnly(ViolationKind.GAP, ViolationKind.MISSING);
    }

    @Test
    void rejectsSkippedRecordAfterTheGap() {
        observer.verifier.declareOffsetGap(0, 2, GAP_END);
        assertThat(finishHistory(0, 1, GAP_END + 1)).containsOnly(ViolationKind.GAP, ViolationKind.MISSING);
    }

    @Test
    void rejectsRemovedRecordInLaterAssignment() {
        observer.verifier.declareOffsetGap(0, 2, GAP_END);
        assertThat(finishHistory(0, 1, 2, GAP_END, GAP_END + 1)).containsOnly(ViolationKind.INVALID_OFFSET);
    }

    @Test
    void laterGapMayCoverAnEarlierOne() {
        OffsetGaps gaps = OffsetGaps.NONE.addGap(5, 100).addGap(103, 200);
        assertThat(LongStream.of(4, 50, 102, 150, 201).map(gaps::computeIndex)).containsExactly(4L, 5L, 7L, 8L, 9L);
        assertThat(LongStream.of(4, 5, 100, 103, 200).filter(gaps::containsOffset))
                .containsExactly(5L, 103L);
        assertThat(LongStream.of(2, 102, 301).map(gaps.addGap(3, 300)::computeIndex))
                .containsExactly(2L, 3L, 4L);
    }

    /** Group 0 continues after the gap, and group 1 receives {@code offsets}. */
    private Set<ViolationKind> finishHistory(long... offsets) {
        LongStream.of(GAP_END, GAP_END + 1).forEach(offset -> observer.acknowledge(getRecord(offset), offset));
        deliverOffsets(earlyConsumer, GAP_END, GAP_END + 1);
        deliverOffsets(observer.verifier.createAssignmentCheck(1, 0), offsets);
        observer.verifier.checkLogEndOffsets(() -> new long[] {GAP_END + 2, 0});
        return observer.verifier.finish().violationsByKind().keySet();
    }

    private void deliverOffsets(Verifier.AssignmentCheck consumer, long... offsets) {
        LongStream.of(offsets).forEach(offset -> observer.deliverRecord(consumer, getRecord(offset), offset));
    }

    private RecordIdentity getRecord(long offset) {
        return records.get((int) (offset < GAP_END ? offset : offset - GAP_END + 4));
    }
}
