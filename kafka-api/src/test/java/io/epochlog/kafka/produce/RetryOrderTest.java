package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.ProducerBatch;
import io.epochlog.testkit.Simulation;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A leader refuses a batch at once but acknowledges it after the commit, so results are not in arrival order. */
class RetryOrderTest {
    private final RetryOrder order =
            new RetryOrder(new Simulation(1).getNode(1).start().loop());
    private final RetryOrder.Key key = new RetryOrder.Key(1, new PartitionId(new UUID(1, 1), 0), 77);

    @Test
    void keepsAnErrorWhenAnEarlierBatchCommits() {
        assertThat(recordResult(1, true)).isFalse();
        assertThat(recordResult(0, false)).isFalse();
        assertThat(recordResult(2, false)).isTrue();
    }

    @Test
    void extendsAnErrorToABatchThatCommitsAfterItsSuccessorWasRefused() {
        assertThat(recordResult(0, true)).isFalse();
        recordResult(2, true);
        assertThat(recordResult(1, false)).isTrue();
    }

    @Test
    void endsTheErrorsOfAClientThatNeverRetries() {
        assertThat(recordResult(0, true)).isFalse();
        for (int sequence = 1; sequence < 10; sequence++) {
            assertThat(recordResult(sequence, false)).isEqualTo(sequence <= 4);
        }
    }

    private boolean recordResult(int sequence, boolean retriable) {
        return order.recordResult(
                key, new RetryOrder.Attempt(sequence, new ProducerBatch((short) 0, sequence, 1, -1)), retriable, false);
    }
}
