package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.runtime.FeatureVersion;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A retry is acknowledged only on proof that its records are stored, and appended only on proof that they are not. */
class RetryEvidenceTest extends ProducerSequenceFixture {
    @ParameterizedTest(name = "evicted={0}")
    @ValueSource(booleans = {false, true})
    void failsRenumberedRecordsThatPrecedeOlderTimestamps(boolean evicted) {
        assertResult(0, 0, "abc", "0");
        appendOtherRecords(evicted ? 100 : 0);
        timestampMs -= 10_000;
        for (int sequence = 3; sequence < 9; sequence++) {
            assertAppended(0, sequence, "d");
        }
        timestampMs += 10_000;
        assertResult(1, 0, "bc", FAIL);
        assertAppended(2, 0, "e");
    }

    @Test
    void failsEachRenumberedBatchOfEqualRecords() {
        for (int sequence = 0; sequence < 3; sequence++) {
            assertAppended(0, sequence, "x");
        }
        for (int epoch = 1; epoch <= 40; epoch++) {
            assertResult(epoch, 0, "x", FAIL);
        }
        timestampMs++;
        assertAppended(41, 0, "x");
    }

    @Test
    void failsRenumberedRecordAtAnyIndex() {
        assertResult(0, 0, "xxy", "0");
        assertResult(1, 0, "xy", FAIL);
        assertResult(2, 0, "wy", FAIL);
        assertThat(readValues()).isEqualTo("xxy");
    }

    /** Java writes to a new leader while it still waits for the former one's answer. */
    @Test
    void failsRenumberedBatchOfEarlierLeaderEpoch() {
        assertResult(0, 0, "a", "0");
        assertResult(0, 1, "b", "1");
        moveLeader(2);
        for (int sequence = 2; sequence < 1_200; sequence++) {
            assertAppended(0, sequence, "c");
        }
        assertResult(1, 0, "b", FAIL);
        assertAppended(2, 0, "d");
    }

    @Test
    void failsBatchWhoseSearchReachesItsBound() {
        for (int sequence = 0; sequence < 1_100; sequence++) {
            assertAppended(0, sequence, "a");
            if (sequence % 16 == 15) {
                moveLeader(1 + leaderId % 3);
            }
        }
        assertResult(1, 0, "b", FAIL);
        timestampMs = getWallClockMs() + 1;
        assertAppended(2, 0, "b");
    }

    @ParameterizedTest(name = "featureVersion={0}")
    @ValueSource(ints = {FeatureVersion.V2, FeatureVersion.V3})
    void failsRenumberedRestOfDeletedBatchUntilTimestampsAdvance(int featureVersion) {
        raiseFeatureVersion(featureVersion);
        timestampMs += 60_000;
        assertResult(0, 0, "abc", "0");
        deleteAllRecords();
        for (int epoch = 1; epoch <= 40; epoch++) {
            assertResult(epoch, 0, epoch % 2 == 0 ? "abc" : "bc", FAIL);
        }
        timestampMs++;
        assertAppended(41, 0, "bc");
    }

    @Test
    void appendsInNewEpochIfOnlyOtherProducersRecordsAreDeleted() {
        timestampMs = 0;
        deleteAllRecords();
        assertResult(0, 5, "a", RETRY);
        assertAppended(0, 5, "a");
        assertResult(9, 1, "b", RETRY);
        assertAppended(9, 1, "b");
        appendOtherRecords(100);
        assertAppended(18, 0, "c");
    }

    @ParameterizedTest(name = "leaderId={0} delayMs={1}")
    @CsvSource({"1, 0, true", "2, 0, false", "2, 85000, false", "2, 125000, true"})
    void appendsInNewEpochOnceLaterBatchesShowThatDeletedOnesWereAnswered(
            int nextLeaderId, long delayMs, boolean appended) {
        assertResult(0, 0, "a", "0");
        if (nextLeaderId != leaderId) {
            moveLeader(nextLeaderId);
        }
        reconnectAsSoftware("apache-kafka-java");
        deleteAllRecords();
        // The client can still use the former leader until it first writes to the next.
        cluster.simulation.runForMs(200_000);
        assertAppended(0, 1, "b");
        cluster.simulation.runForMs(delayMs);
        for (int sequence = 2; sequence <= 11; sequence++) {
            assertAppended(0, sequence, "b");
        }
        assertResult(1, 0, "c", appended ? "" + getLog().getLogEndOffset() : FAIL);
    }

    /** The answer to the first batch is lost, and later batches are sent while it waits for its retry. */
    @ParameterizedTest(name = "softwareName={0}")
    @ValueSource(strings = {"sarama", "unknown-library"})
    void failsRenumberedDeletedBatchOfClientThatCanRetryOutOfOrder(String softwareName) {
        assertResult(0, 0, "a", "0");
        reconnectAsSoftware(softwareName);
        deleteAllRecords();
        for (int sequence = 1; sequence <= 11; sequence++) {
            assertAppended(0, sequence, "b");
        }
        assertResult(1, 0, "a", FAIL);
        timestampMs++;
        assertAppended(2, 0, "c");
    }

    /** An application gives KafkaJS its failed records again, together with new ones. */
    @ParameterizedTest(name = "deleted={0}")
    @ValueSource(booleans = {false, true})
    void appendsRemainderOfRetryWithNewTimestamps(boolean deleted) {
        produceVersion = KAFKAJS_PRODUCE_VERSION;
        raiseFeatureVersion(FeatureVersion.V3);
        assertResult(0, 0, "ab", "0");
        appendOtherRecords(1);
        if (deleted) {
            deleteAllRecords();
        }
        timestampMs++;
        assertResults(0, 0, "abc", RETRY, "-1");
        timestampMs++;
        assertResult(0, 0, "abc", "-1");
        assertThat(readValues()).isEqualTo(deleted ? "c" : "abc");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void appendsNewRecordsUnderSequenceOfDeletedBatchWithoutDigest() {
        raiseFeatureVersion(FeatureVersion.V2);
        sendBatch(0, 0, "a");
        deleteAllRecords();
        reconnectClient();
        assertResults(0, 0, "x", RETRY, "" + getLog().getLogEndOffset());
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void appendsPartlyEqualBatchUnderReusedSequence() {
        sendKafkaJsBatch(0, "ab");
        timestampMs++;
        sendKafkaJsBatch(0, "ax");
        sendKafkaJsBatch(0, "ax");
        cluster.simulation.runForMs(1_000);
        assertThat(readValues()).isEqualTo("abax");
    }

    @Test
    void appendsPartlyEqualBatchOfClientThatKeepsTimestamps() {
        assertResult(0, 0, "ab", "0");
        reconnectAsSoftware("kafka-python");
        timestampMs++;
        assertResults(0, 0, "ax", RETRY, "2");
    }

    @Test
    void appendsNewerRecordsOfClientThatKeepsTimestampsWithoutDigest() {
        raiseFeatureVersion(FeatureVersion.V2);
        assertResult(0, 0, "a", "0");
        deleteAllRecords();
        reconnectAsSoftware("kafka-python");
        assertResult(0, 0, "a", FAIL);
        timestampMs = getWallClockMs() + 1;
        assertResults(0, 0, "x", RETRY, "" + getLog().getLogEndOffset());
    }

    @Test
    void failsRenumberedDeletedBatchWithinLongRequestTimeout() {
        assertResult(0, 0, "a", "0");
        moveLeader(2);
        reconnectAsSoftware("apache-kafka-java");
        deleteAllRecords();
        for (int sequence = 1; sequence <= 11; sequence++) {
            assertAppended(0, sequence, "b");
            cluster.simulation.runForMs(sequence == 1 ? 125_000 : 1);
        }
        client.sendRequest(
                Requests.createProduce(topic, 0, createBatch(1, 0, "a")).setTimeoutMs(150_000));
        assertThat(receiveResult()).isEqualTo(FAIL);
    }

    @Test
    void failsRenumberedDeletedBatchAfterAClockJump() {
        assertResult(0, 0, "a", "0");
        moveLeader(2);
        reconnectAsSoftware("apache-kafka-java");
        deleteAllRecords();
        assertAppended(0, 1, "b");
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            cluster.simulation.getNode(brokerId).shiftWallClock(125_000);
        }
        cluster.simulation.runForMs(5_000);
        for (int sequence = 2; sequence <= 11; sequence++) {
            assertAppended(0, sequence, "b");
        }
        assertResult(1, 0, "a", FAIL);
    }

    /** librdkafka's epoch has wrapped while it wrote only to other partitions. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void continuesOnIdlePartitionAfterProducerEpochWraps() {
        sendBatch(100, 0, "a");
        sendBatch(0, 0, "b");
        sendBatch(0, 0, "b");
        cluster.simulation.runForMs(1_000);
        assertThat(readValues()).isEqualTo("ab");
    }

    @Test
    void judgesDeletedRecordsByTheLowestTimestampOfTheBatch() {
        assertResult(0, 0, "a", "0");
        deleteAllRecords();
        MemoryRecords batch = createBatch(
                1,
                0,
                new SimpleRecord(timestampMs + 60_000, new byte[] {'b'}),
                new SimpleRecord(timestampMs, new byte[] {'a'}));
        assertThat(produceBatch(batch)).isEqualTo(FAIL);
    }

    @Test
    void acknowledgesDeletedBatchOnlyByItsDigest() {
        produceVersion = KAFKAJS_PRODUCE_VERSION;
        raiseFeatureVersion(FeatureVersion.V3);
        for (int sequence = 0; sequence < 16; sequence += 2) {
            assertAppended(0, sequence, "ab");
        }
        deleteAllRecords();
        deleteAllRecords();
        timestampMs++;
        assertResult(0, 6, "ab", "6");
        assertResult(0, 14, "ab", "14");
        assertResult(0, 14, "ax", FAIL);
        assertResult(0, 14, "a", FAIL);
        assertResult(0, 15, "b", FAIL);
        assertResult(0, 0, "xy", FAIL);
        assertResults(0, Integer.MAX_VALUE - 9, "x", RETRY, FAIL);
    }

    /** KafkaJS and kafka-python give the sequence of a failed batch to the next one. */
    @ParameterizedTest
    @ValueSource(strings = {"x", "xyz", "wxyz"})
    void appendsNewRecordsUnderSequenceOfDeletedBatch(String values) {
        raiseFeatureVersion(FeatureVersion.V3);
        assertResult(0, 0, "a", "0");
        assertResult(0, 1, "bcd", "1");
        deleteAllRecords();
        assertResult(0, 1, values, RETRY);
        assertAppended(0, 1, values);
        assertThat(readValues()).isEqualTo(values);
    }

    @Test
    void comparesExpiredBatchUntilItsSegmentIsDropped() {
        assertResult(0, 0, "abc", "0");
        getLog().advanceLogStart(3);
        assertResult(0, 1, "bc", "1");
        assertResults(0, 0, "xyz", RETRY, "3");
    }

    @Test
    void failsBatchUnderSequencesOfDeletedBatchWithoutDigest() {
        raiseFeatureVersion(FeatureVersion.V2);
        assertResult(0, 0, "abc", "0");
        deleteAllRecords();
        assertResults(0, 0, "xyz", FAIL, FAIL);
    }

    @Test
    void failsStoredRecordsWithoutConsecutiveOffsets() {
        assertResult(0, 0, "ab", "0");
        appendOtherRecords(1);
        assertResult(0, 2, "c", "3");
        assertResult(0, 1, "bc", FAIL);
        assertResults(0, 1, "bcd", RETRY, FAIL);
        assertThat(readValues()).isEqualTo("abc");
    }
}
