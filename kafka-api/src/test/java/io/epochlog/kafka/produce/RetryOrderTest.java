package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.producer.ProducerBatch;
import io.epochlog.testkit.Simulation;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** No batch succeeds behind one that its client must still retry. */
class RetryOrderTest extends ProducerSequenceFixture {
    private final RetryOrder order =
            new RetryOrder(new Simulation(1).getNode(1).start().loop());
    private final RetryOrder.Key key = new RetryOrder.Key(1, new PartitionId(new UUID(1, 1), 0), 77);

    /** The first broker cannot know that the refused batch was retried at another. */
    @Test
    void acknowledgesNoBatchBehindAnErrorAfterLeadershipReturns() {
        reconnectAsSoftware("librdkafka");
        retryAtTemporaryLeader("a");

        assertThat(producePipelined(1, "bcdef")).containsOnly(UNDECIDED);
        assertThat(producePipelined(1, "bcdef")).containsExactly("1", "2", "3", "4", "5");
    }

    @Test
    void acknowledgesBatchesAfterLeadershipReturnsIfTheProducerContinuedElsewhere() {
        retryAtTemporaryLeader("ab");

        assertThat(producePipelined(2, "cdefg")).containsExactly("2", "3", "4", "5", "6");
    }

    @Test
    void acknowledgesNoBatchBehindAnErrorWhenAnEarlierErrorExpires() {
        retryAtTemporaryLeader("a");
        cluster.simulation.runForMs(20_000);
        assertResult(0, 1, "b", UNDECIDED);
        cluster.simulation.runForMs(15_000);
        assertResult(0, 2, "c", UNDECIDED);
    }

    /** A race in librdkafka skips the retry of sequence 0. A client that has read that response sends the same requests. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void acknowledgesNoBatchBehindAResponseThatWasLostWithTheFormerLeader() {
        reconnectAsSoftware("librdkafka");
        sendBatch(0, 0, "a");
        cluster.simulation.runForMs(1_000);
        moveLeader(2);
        reconnectAsSoftware("librdkafka");

        assertResult(0, 1, "b", RETRY);
    }

    /** Broker 1 refuses sequence 0, broker 2 stores one batch per value, and broker 1 leads again. */
    private void retryAtTemporaryLeader(String values) {
        TestClient firstClient = client;
        moveLeader(2);
        firstClient.sendRequest(Requests.createProduce(topic, 0, createBatch(0, 0, values.substring(0, 1))));
        assertThat(firstClient.receiveProduceResponse().errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        assertThat(producePipelined(0, values)).startsWith("0");
        moveLeader(1);
        client = firstClient;
    }

    private List<String> producePipelined(int firstSequence, String values) {
        for (int index = 0; index < values.length(); index++) {
            sendBatch(0, firstSequence + index, values.substring(index, index + 1));
        }
        return values.chars().mapToObj(_ -> receiveResult()).toList();
    }

    /** A leader refuses a batch at once but acknowledges it after the commit, so results are not in arrival order. */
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
