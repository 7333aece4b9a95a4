package io.epochlog.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.bench.TestWorkloads;
import io.epochlog.bench.workload.RecordIdentity;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The limits are 20 s for deliveries and 21 s for commits. Every group catches up at the end. */
class GroupProgressTest {
    private final List<RecordIdentity> log = TestObserver.createLog(60);
    private final TestObserver observer =
            new TestObserver(TestWorkloads.createWorkload("max_stall_ms=5000", "commit_interval_ms=1000"), false);

    @Test
    void acceptsPauseAtTheLimit() {
        assertThat(runLoad(1, 20, 21)).isEmpty();
    }

    @Test
    void detectsGroupThatStopsReceiving() {
        assertThat(runLoad(1, 21, 0)).isEqualTo(Map.of(ViolationKind.DELIVERY_STALL, 1L));
    }

    @Test
    void detectsGroupThatStopsCommitting() {
        assertThat(runLoad(1, 0, 22)).isEqualTo(Map.of(ViolationKind.COMMIT_STALL, 1L));
    }

    @Test
    void ignoresSecondsWithoutAcknowledgement() {
        assertThat(runLoad(600, 3, 3)).isEmpty();
    }

    /** Group 1 omits deliveries and commits from offset 10 on. */
    private Map<ViolationKind, Long> runLoad(int intervalSeconds, int omittedDeliveryCount, int omittedCommitCount) {
        int deliveredEndOffset = 0;
        for (int offset = 0; offset < log.size(); offset++) {
            observer.timeUs += intervalSeconds * 1_000_000L;
            observer.acknowledge(log.get(offset), offset);
            observer.deliver(0, log, IntStream.of(offset));
            observer.verifier.recordCommit(0, 0, offset + 1);
            if (offset < 10 || offset >= 10 + omittedDeliveryCount) {
                observer.deliver(1, log, IntStream.rangeClosed(deliveredEndOffset, offset));
                deliveredEndOffset = offset + 1;
            }
            if (offset < 10 || offset >= 10 + omittedCommitCount) {
                observer.verifier.recordCommit(1, 0, deliveredEndOffset);
            }
        }
        return observer.verifier.finish().violationsByKind();
    }
}
