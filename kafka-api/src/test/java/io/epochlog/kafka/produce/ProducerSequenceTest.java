package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.testkit.SimulatedDisk;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The decision table of docs/internals/producers.md, and clients' request patterns. */
class ProducerSequenceTest extends ProducerSequenceFixture {
    @Test
    void appendsEqualContentUnderNextSequence() {
        assertResult(0, 0, "a", "0");
        assertResult(0, 1, "a", "1");
        assertThat(readValues()).isEqualTo("aa");
    }

    @Test
    void retriesGapWhileLowerBatchesArrive() {
        assertResult(0, 2, "c", RETRY);
        assertResult(0, 0, "a", "0");
        assertResult(0, 2, "c", RETRY);
        assertResult(0, 1, "b", "1");
        assertResult(0, 2, "c", "2");
        assertResult(1, 3, "d", RETRY);
    }

    @Test
    void retriesGapOnAnotherConnectionOrInAnotherLeaderEpoch() {
        assertResult(0, 2, "c", RETRY);
        reconnectClient();
        assertResult(0, 2, "c", RETRY);
        cluster.moveLeader(topic, 0, leaderId);
        assertResult(0, 2, "c", RETRY);
    }

    @Test
    void retriesGapBehindBatchThatFailedValidationRetriably() {
        MemoryRecords corrupt = createBatch(0, 0, "a");
        corrupt.buffer().put(62, (byte) 9);
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(produceBatch(corrupt)).isEqualTo("CORRUPT_MESSAGE");
            assertResult(0, 1, "b", RETRY);
        }
    }

    /** librdkafka would report the first batch as delivered, with offset -1. */
    @Test
    void acknowledgesNoBatchWhileItsPredecessorAwaitsRetry() {
        cluster.simulation.getNode(3).pause();
        sendBatch(0, 0, "a");
        cluster.simulation.runForMs(50);
        cluster.simulation.getNode(3).kill();
        assertThat(receiveResult()).isEqualTo(UNDECIDED);
        cluster.simulation.runForMs(3_000);
        assertResult(0, 1, "b", UNDECIDED);
        assertResult(0, 0, "a", "0");
        assertResult(0, 1, "b", "1");
    }

    /** librdkafka resends all its unacknowledged batches together. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void acknowledgesPipelinedBatchesInOrder(int seed) {
        Random random = new Random(seed);
        String values = "abcdefghijklmnopqrstuvwxyz".repeat(20);
        int acknowledgedCount = 0;
        for (int round = 0; round < 100; round++) {
            int firstSequence = acknowledgedCount;
            int endSequence = firstSequence + random.nextInt(2, 6);
            for (int sequence = firstSequence; sequence < endSequence; sequence++) {
                sendDuringRandomFault(createBatch(1, sequence, values.substring(sequence, sequence + 1)), random);
            }
            boolean hadLeaderError = false;
            for (int sequence = firstSequence; sequence < endSequence; sequence++) {
                String result = receiveResult();
                if (result.equals("" + sequence)) {
                    assertThat(hadLeaderError)
                            .as("error before sequence=%d", sequence)
                            .isFalse();
                    acknowledgedCount = sequence + 1;
                } else {
                    assertThat(result).isIn(RETRY, UNDECIDED, "CORRUPT_MESSAGE");
                    // The broker cannot trust the producer fields of a corrupt batch.
                    hadLeaderError = !result.equals("CORRUPT_MESSAGE");
                }
            }
        }
        assertThat(acknowledgedCount).isGreaterThan(20);
        assertThat(readValues()).startsWith(values.substring(0, acknowledgedCount));
    }

    @Test
    void neverAppendsDelayedBatchFromConnectionThatProducerHasLeft() {
        TestClient abandoned = client;
        assertResults(0, 2, "a", RETRY, "0");
        reconnectClient();
        assertResult(0, 3, "c", "1");
        client = abandoned;
        assertResult(0, 3, "b", RETRY);
    }

    /** librdkafka continues with epoch 0 under the same producer ID. */
    @Test
    void continuesAfterProducerEpochWraps() {
        assertResult(1, 0, "a", "0");
        assertResults(Short.MAX_VALUE, 0, "b", RETRY, "1");
        assertResults(0, 0, "b", RETRY, FAIL);
        assertResults(1, 0, "c", RETRY, "2", "2");
        assertResult(1, 1, "d", "3");
        assertResult(2, 0, "d", FAIL);
        assertResult(3, 0, "e", "4");
        reconnectClient();
        assertResult(Short.MAX_VALUE, 0, "x", RETRY);
        assertThat(readValues()).isEqualTo("abcde");
    }

    @Test
    void appendsEqualRecordsThatANamedClientHasInFlightUnderOneSequence() {
        reconnectAsSoftware("platformatic-kafka");
        sendBatch(0, 0, "a");
        timestampMs++;
        sendBatch(0, 0, "a");
        assertThat(List.of(receiveResult(), receiveResult())).containsExactly("0", RETRY);
        assertResults(0, 0, "a", "1", "1");
        timestampMs--;
        assertResult(0, 0, "a", "0");
        assertThat(readValues()).isEqualTo("aa");
    }

    @Test
    void acknowledgesKafkaJsRetryWhileItsOriginalIsInFlight() {
        sendKafkaJsBatch(0, "a");
        timestampMs++;
        sendKafkaJsBatch(0, "a");
        assertThat(List.of(receiveResult(), receiveResult())).containsExactly("0", "0");
    }

    @ParameterizedTest(name = "softwareName={0} deleted={1}")
    @CsvSource({"kafka-python, false", "kafka-python, true", "platformatic-kafka, false"})
    void appendsEqualRecordsWithOtherTimestampsOfClientThatKeepsThem(String softwareName, boolean deleted) {
        raiseFeatureVersion(FeatureVersion.V3);
        assertResult(0, 0, "a", "0");
        if (deleted) {
            deleteAllRecords();
        }
        reconnectAsSoftware(softwareName);
        assertResult(0, 0, "a", "0");
        timestampMs = getWallClockMs() + 1;
        String offset = "" + getLog().getLogEndOffset();
        assertResults(0, 0, "a", RETRY, offset, offset);
        assertThat(readValues()).isEqualTo(deleted ? "a" : "aa");
    }

    /** sarama sets new timestamps after a connection error, and can return to a connection on which the batch has failed. */
    @Test
    void acknowledgesRetryWithNewTimestampsAfterAnErrorOnTheSameConnection() {
        reconnectAsSoftware("sarama");
        cluster.simulation.getNode(3).pause();
        sendBatch(0, 0, "a");
        cluster.simulation.runForMs(50);
        cluster.simulation.getNode(3).kill();
        assertThat(receiveResult()).isEqualTo(UNDECIDED);
        cluster.simulation.runForMs(3_000);
        timestampMs++;
        assertResult(0, 0, "a", "0");
        reconnectAsSoftware("sarama");
        timestampMs++;
        assertResults(0, 0, "a", "0", "0");
    }

    /** kafka-python and @platformatic/kafka send this for a new record, on any connection but their first. */
    @Test
    void failsEqualRecordsWithOtherTimestampsOfUnnamedClient() {
        assertResults(0, 0, "a", "0", "0");
        timestampMs++;
        assertResult(0, 0, "a", FAIL);
        assertResults(0, 0, "b", RETRY, "1");
    }

    /** After an error of any partition, kafka-ts 1.4 rebuilds the whole request with new timestamps. */
    @Test
    void acknowledgesRetryWithNewTimestampsAfterAnErrorOfAnotherPartition() {
        reconnectAsSoftware("kafka-ts");
        ProduceRequestData request = Requests.createProduce(topic, 0, createBatch(0, 0, "a"));
        ProduceRequestData.TopicProduceData topicData =
                request.topicData().iterator().next();
        ProduceRequestData.PartitionProduceData partition =
                topicData.partitionData().getFirst();
        topicData.setPartitionData(List.of(partition, partition.duplicate().setIndex(1)));
        client.sendRequest(request);
        client.receiveResponse(ProduceResponseData.class);
        timestampMs++;
        assertResult(0, 0, "a", "0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"kafka-ts", "kafka-python-bridge"})
    void acknowledgesRetryWithNewTimestampsOfOtherSoftware(String softwareName) {
        reconnectAsSoftware(softwareName);
        assertResult(0, 0, "a", "0");
        timestampMs++;
        assertResult(0, 0, "a", "0");
    }

    /** After a timeout, KafkaJS sends exactly these requests both as a retry and for a new, equal record. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void appendsEqualRecordsUnderSequenceThatKafkaJsReuses() {
        sendKafkaJsBatch(0, "a");
        timestampMs++;
        sendKafkaJsBatch(0, "a");
        sendKafkaJsBatch(0, "a");
        cluster.simulation.runForMs(1_000);
        assertThat(readValues()).isEqualTo("aa");
    }

    @Test
    void failsEqualFirstBatchOfUnorderedClientOnlyInTheNextEpoch() {
        assertResult(0, 0, "a", "0");
        timestampMs++;
        assertResult(1, 0, "a", FAIL);
        assertResult(2, 0, "a", "1");
    }

    /** sarama 1.45.2 retries in this way. */
    @Test
    void storesRetryWithNewEpochAndTimestampOnce() {
        sendBatch(0, 0, "a");
        cluster.simulation.runForMs(1_000);
        reconnectClient();
        timestampMs++;
        sendBatch(1, 0, "a");
        cluster.simulation.runForMs(1_000);
        assertThat(readValues()).isEqualTo("a");
    }

    /** kafka-ts 1.4.0 retries in this way after a connection error, and another producer sends the same for an equal record. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void storesRetryUnderNewProducerIdOnce() {
        for (int attempt = 0; attempt < 2; attempt++) {
            reconnectAsSoftware("kafka-ts");
            produceBatch(MemoryRecords.withIdempotentRecords(
                    Compression.NONE, PRODUCER_ID + attempt, (short) 0, 0, new SimpleRecord(timestampMs++, new byte[] {
                        'a'
                    })));
        }
        assertThat(getLog().getLogEndOffset()).isEqualTo(1);
    }

    /** KafkaJS retries in this way after another broker's error, and sends the same requests for a new, equal record. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void storesRetryUnderNextSequenceOnce() {
        sendKafkaJsBatch(0, "a");
        cluster.simulation.runForMs(1_000);
        timestampMs++;
        sendKafkaJsBatch(1, "a");
        cluster.simulation.runForMs(1_000);
        assertThat(readValues()).isEqualTo("a");
    }

    @Test
    void forgetsRefusalOfIdleProducer() {
        assertResult(0, 2, "c", RETRY);
        cluster.simulation.runForMs(610_000);
        assertResult(0, 2, "c", RETRY);
        assertResult(0, 2, "c", "0");
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void acknowledgesEqualRecordsWhateverTheirBoundariesAndCompression(CompressionType type) {
        assertResult(0, 0, "abc", "0");
        compression = type;
        assertResult(0, 3, "de", "3");
        assertResult(0, 0, "abc", "0");
        assertResult(0, 1, "b", "1");
        assertResult(0, 2, "cd", "2");
        assertResult(0, 4, "e", "4");
        assertThat(readValues()).isEqualTo("abcde");
        assertThat(getReuseCount()).isZero();
    }

    @ParameterizedTest(name = "evicted={0}")
    @ValueSource(booleans = {false, true})
    void acknowledgesRetryOfAnyAgeWithItsOffset(boolean evicted) {
        for (int sequence = 0; sequence < 1_200; sequence++) {
            assertResult(0, sequence, "" + (char) ('a' + sequence % 26), "" + sequence);
        }
        appendOtherRecords(evicted ? 100 : 0);
        moveLeader(2);
        long endOffset = getLog().getLogEndOffset();
        for (int sequence = 0; sequence < 1_200; sequence += 57) {
            assertResult(0, sequence, "" + (char) ('a' + sequence % 26), "" + sequence);
        }
        assertResult(0, 3, "z", RETRY);
        assertThat(getLog().getLogEndOffset()).isEqualTo(endOffset);
        assertThat(getLog().readCached(1_199, endOffset, 1) == null).isEqualTo(evicted);
    }

    @Test
    void acknowledgesEqualRecordsOnlyOnceCommitted() {
        cluster.simulation.getNode(3).pause();
        sendBatch(0, 0, "ab");
        reconnectClient();
        sendBatch(0, 1, "b");
        cluster.simulation.runForMs(100);
        assertThat(client.getResponseCount()).isZero();
        cluster.simulation.getNode(3).resume();
        assertThat(receiveResult()).isEqualTo("1");
    }

    @Test
    void comparesKeysAndHeaders() {
        byte[] value = {1};
        Header[] headers = {new RecordHeader("h", value)};
        assertThat(produceBatch(createBatch(0, 0, new SimpleRecord(1, null, value))))
                .isEqualTo("0");
        MemoryRecords keyed = createBatch(0, 0, new SimpleRecord(1, new byte[0], value));
        assertThat(produceBatch(keyed)).isEqualTo(RETRY);
        assertThat(produceBatch(keyed)).isEqualTo("1");
        assertThat(produceBatch(createBatch(0, 0, new SimpleRecord(1, null, value, headers))))
                .isEqualTo("2");
    }

    @Test
    void acknowledgesKafkaJsRetryWithNewTimestamps() {
        produceVersion = KAFKAJS_PRODUCE_VERSION;
        assertResult(0, 0, "ab", "0");
        timestampMs += 300;
        assertResult(0, 0, "ab", "0");
    }

    @Test
    void refusesLowerEpochUnlessStored() {
        assertResult(0, 0, "a", "0");
        assertResult(1, 0, "b", "1");
        assertResult(0, 1, "c", "INVALID_PRODUCER_EPOCH");
        appendOtherRecords(100);
        assertResult(0, 0, "a", "0");
    }

    /** ruby-kafka retries its whole buffer, which has grown meanwhile. */
    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void appendsRemainderOfOverlappingRetry(CompressionType type) {
        compression = type;
        assertResult(0, 0, "ab", "0");
        assertResults(0, 0, "abcd", RETRY, "0", "0");
        appendOtherRecords(1);
        assertResults(0, 3, "de", RETRY, FAIL);
        assertResult(0, 4, "ef", "5");
        assertThat(readValues()).isEqualTo("abcdef");
    }

    @Test
    void failsSkippedBatchAfterItsSuccessorsAreDeleted() {
        assertResult(0, 0, "a", "0");
        assertResult(0, 2, "c", RETRY);
        for (int sequence = 2; sequence < 12; sequence++) {
            assertResult(0, sequence, "c", "" + (sequence - 1));
        }
        deleteAllRecords();
        assertResult(0, 1, "b", FAIL);
    }

    @Test
    void deletionOfOtherProducersRecordsIsNoEvidence() {
        deleteAllRecords();
        assertResults(0, 10, "a", RETRY, "" + getLog().getLogEndOffset());
        for (int sequence = 11; sequence < 18; sequence++) {
            assertResult(0, sequence, "a", "" + getLog().getLogEndOffset());
        }
        appendOtherRecords(100);
        assertResult(0, 4, "x", FAIL);
        assertResult(0, 0, "y", FAIL);
    }

    @Test
    void failsPartlyEqualBatch() {
        assertResult(0, 0, "abc", "0");
        assertResult(0, 0, "axc", FAIL);
        assertThat(readValues()).isEqualTo("abc");
        assertThat(getReuseCount()).isEqualTo(1);
    }

    /** sarama keeps a record's sequence, but takes the epoch from its producer when it rebuilds a batch. */
    @Test
    void failsContentOfAnEarlierEpochUnderItsSequence() {
        assertResult(0, 0, "ab", "0");
        timestampMs++;
        assertResults(1, 1, "b", RETRY, FAIL);
    }

    @Test
    void appendsSkippedSequenceZeroOnlyWithNewerRecords() {
        assertResults(1, 1, "b", RETRY, "0");
        assertResult(1, 0, "a", FAIL);
        assertResult(1, 1, "b", "0");
        timestampMs++;
        assertResult(1, 0, "c", "1");
    }

    @Test
    void failsRenumberedBatchAgainIfLaterFailureEndedItsEpoch() {
        assertResult(0, 0, "a", "0");
        assertResult(0, 1, "b", "1");
        assertResult(1, 0, "a", FAIL);
        assertResults(1, 1, "b", RETRY, FAIL);
        assertResult(2, 0, "a", FAIL);
    }

    @Test
    void failsRenumberedBatchAgainIfItsErrorMayNotHaveArrived() {
        assertResult(0, 0, "a", "0");
        assertResult(1, 0, "a", FAIL);
        reconnectClient();
        cluster.simulation.getNode(3).pause();
        cluster.connectClient(leaderId).sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(0, 1, 1)));
        sendBatch(2, 0, "a");
        cluster.simulation.runForMs(50);
        cluster.simulation.getNode(3).kill();
        assertThat(receiveResult()).isEqualTo(UNDECIDED);
        cluster.simulation.runForMs(3_000);
        assertResult(3, 0, "a", FAIL);
        assertThat(readValues()).isEqualTo("a");
    }

    @Test
    void failsBatchFromSkippedRange() {
        assertResult(0, 0, "a", "0");
        assertResults(0, 2, "c", RETRY, "1");
        assertResult(0, 1, "b", FAIL);
    }

    @ParameterizedTest(name = "evicted={0}")
    @ValueSource(booleans = {false, true})
    void failsRenumberedBatchInEveryEpoch(boolean evicted) {
        assertResult(0, 0, "a", "0");
        assertResult(0, 1, "b", "1");
        timestampMs -= 5;
        assertResult(0, 2, "c", "2");
        timestampMs += 5;
        appendOtherRecords(evicted ? 100 : 0);
        assertResults(1, 0, "b", FAIL, FAIL);
        assertResult(2, 0, "b", FAIL);
        assertAppended(3, 0, "d");
    }

    /** librdkafka drops the expired records of a batch, and renumbers the others together with newer ones. */
    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void failsRenumberedRecordsWithOtherBoundaries(CompressionType type) {
        compression = type;
        assertResult(0, 0, "abc", "0");
        assertResult(0, 3, "de", "3");
        assertResult(1, 0, "bcd", FAIL);
        assertResult(2, 0, "ef", FAIL);
        assertResult(3, 0, "g", "5");
    }

    @Test
    void failsRenumberedBatchWhoseSuccessorIsStored() {
        assertResult(0, 0, "a", "0");
        assertResults(0, 2, "c", RETRY, "1");
        assertResult(1, 0, "b", FAIL);
        assertResult(2, 0, "c", FAIL);
        timestampMs++;
        assertResult(3, 0, "d", "2");
    }

    @Test
    void failsDelayedCopyOfRenumberedBatchAfterLaterFailures() {
        assertResult(0, 0, "a", "0");
        deleteAllRecords();
        for (int epoch = 2; epoch <= 9; epoch++) {
            assertResult(epoch, 0, "b", FAIL);
        }
        reconnectClient();
        assertResult(1, 0, "a", FAIL);
    }

    @Test
    void boundsFailuresOfPossiblyRenumberedBatchesAcrossElections() {
        assertResults(0, 2, "c", RETRY, "0");
        for (int epoch = 1; epoch <= 8; epoch++) {
            assertResult(epoch, 0, "b", FAIL);
            moveLeader(1 + epoch % 3);
        }
        assertResult(9, 0, "c", FAIL);
        assertResult(10, 0, "b", "1");
    }

    @Test
    void failsOtherTimestampOnlyFromAnotherConnection() {
        assertResult(1, 0, "a", "0");
        timestampMs++;
        assertResult(1, 0, "a", "1");
        timestampMs++;
        reconnectClient();
        assertResult(1, 0, "a", FAIL);
        assertResult(2, 0, "a", FAIL);
        assertResult(3, 0, "b", "2");
    }

    @Test
    void failsOtherEpochAndTimestampOnlyAfterReuse() {
        reconnectAsSoftware("apache-kafka-java");
        assertResult(0, 0, "a", "0");
        timestampMs++;
        assertResult(1, 0, "a", "1");
        assertResult(1, 0, "b", "2");
        timestampMs++;
        reconnectAsSoftware("apache-kafka-java");
        assertResult(2, 0, "b", FAIL);
        assertResult(3, 0, "b", FAIL);
        assertResult(4, 0, "c", "3");
    }

    /** Before 1.62.0, sarama restarts at sequence 0 after a failure, in the epoch of batches that it has already sent. */
    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void appendsOtherContentUnderReusedSequence(CompressionType type) {
        compression = type;
        assertResult(0, 0, "ab", "0");
        assertResults(0, 0, "c", RETRY, "2", "2");
        assertResult(0, 1, "d", "3");
        assertResult(0, 0, "e", "4");
        assertThat(getReuseCount()).isEqualTo(2);
        moveLeader(2);
        assertResult(0, 0, "e", "4");
        assertResult(0, 1, "f", "5");
        assertThat(readValues()).isEqualTo("abcdef");
    }

    @Test
    void neverAppendsDelayedCopyAfterReuse() {
        TestClient abandoned = client;
        assertResult(0, 0, "a", "0");
        assertResult(0, 1, "b", "1");
        reconnectClient();
        assertResults(0, 0, "c", RETRY, "2");
        client = abandoned;
        assertResult(0, 0, "x", RETRY);
        assertResult(0, 1, "b", RETRY);
        assertThat(readValues()).isEqualTo("abc");
    }

    /** aiokafka and ruby-kafka keep counting after a batch has failed or expired. */
    @Test
    void appendsRepeatedBatchAfterGap() {
        assertResult(0, 0, "a", "0");
        assertResult(0, 1, "#", TOO_LARGE);
        assertResults(0, 2, "c", RETRY, "1");
        assertResults(0, 9, "d", RETRY, "2");
        assertThat(getReuseCount()).isZero();
    }

    @Test
    void comparesAcrossSequenceWrap() {
        assertResults(3, Integer.MAX_VALUE - 2, "ab", RETRY, "0");
        assertResult(3, Integer.MAX_VALUE, "c", "2");
        assertResult(3, 0, "de", "3");
        assertResults(3, Integer.MAX_VALUE, "cdef", RETRY, "2");
        appendOtherRecords(100);
        assertResult(3, Integer.MAX_VALUE - 1, "bcd", "1");
        assertResult(3, Integer.MAX_VALUE, "cx", FAIL);
        assertThat(readValues()).isEqualTo("abcdef");
    }

    @Test
    void endsJavaSplittingOfUnchangedBatch() {
        assertResults(0, 0, "a#b", TOO_LARGE, TOO_LARGE);
        assertResults(0, 0, "a#", TOO_LARGE, TOO_LARGE, "RECORD_LIST_TOO_LARGE");
    }

    @Test
    void withholdsFinalErrorWhileEarlierBatchesAreUndecided() {
        cluster.simulation.getNode(3).pause();
        sendBatch(0, 0, "abc");
        sendBatch(0, 3, "#");
        cluster.simulation.runForMs(50);
        cluster.simulation.getNode(3).kill();
        assertThat(receiveResult()).isEqualTo(UNDECIDED);
        assertThat(receiveResult()).isEqualTo(UNDECIDED);
        cluster.simulation.runForMs(3_000);
        assertResult(0, 3, "#", RETRY);
        assertResult(0, 0, "abc", "0");
        assertResult(0, 3, "#", TOO_LARGE);
        assertResult(1, 0, "d", "3");
        assertThat(readValues()).isEqualTo("abcd");
    }

    @Test
    void keepsProducerOrderDuringComparison() {
        assertResult(0, 0, "a", "0");
        sendBatch(1, 0, "b");
        sendBatch(1, 1, "c");
        client.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(0, 1, 1)));
        assertThat(receiveResult()).isEqualTo("2");
        assertThat(receiveResult()).isEqualTo("3");
        assertThat(receiveResult())
                .as("offset of another producer, which does not wait")
                .isEqualTo("1");
    }

    @Test
    void answersRetriablyWhileTheOriginalIsUnreadable() {
        cluster.getBroker(leaderId).store().raiseFeatureVersion(FeatureVersion.V2);
        assertResult(0, 0, "a", "0");
        appendOtherRecords(100);
        SimulatedDisk disk = cluster.simulation.getNode(leaderId).getDisk();
        disk.listFiles("logs").stream()
                .filter(path -> path.endsWith(".segment"))
                .forEach(path -> disk.getReadFaults().addUnreadableRange(path, 0, disk.getFileSize(path)));
        long endOffset = getLog().getLogEndOffset();
        assertResult(0, 0, "a", RETRY);
        assertThat(getLog().getLogEndOffset()).isEqualTo(endOffset);
        disk.getReadFaults().clearUnreadableRanges();
        cluster.simulation.runForMs(5_000);
        assertResult(0, 0, "a", "0");
    }

    @Test
    void timesOutStalledComparisonWhileOtherProducersContinue() {
        assertResult(0, 0, "a", "0");
        appendOtherRecords(100);
        SimulatedDisk disk = cluster.simulation.getNode(leaderId).getDisk();
        disk.getReadFaults().failNextOpens(Integer.MAX_VALUE);
        sendBatch(1, 0, "b");
        sendBatch(1, 1, "c");
        cluster.simulation.runForMs(100);
        appendOtherRecords(1);
        assertThat(receiveResult()).isEqualTo(RETRY);
        assertThat(receiveResult()).isEqualTo(RETRY);
        long endOffset = getLog().getLogEndOffset();
        sendBatch(1, 0, "b");
        disk.getReadFaults().failNextOpens(0);
        assertThat(receiveResult()).isEqualTo("" + endOffset);
    }

    @Test
    void failsBatchThatSpansTooManyStoredBatches() {
        for (int sequence = 0; sequence < 1_100; sequence++) {
            assertResult(0, sequence, "a", "" + sequence);
        }
        assertResult(0, 50, "a".repeat(1_024), "50");
        assertResult(0, 50, "a".repeat(1_025), FAIL);
    }

    @Test
    void refusesTimestampOverAnHourAheadUnlessStored() {
        timestampMs = getWallClockMs() + 3_610_000;
        assertResult(0, 0, "a", "INVALID_TIMESTAMP");
        timestampMs -= 20_000;
        assertResult(1, 0, "b", "0");
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            cluster.simulation.getNode(brokerId).shiftWallClock(-600_000);
        }
        moveLeader(2);
        assertResult(1, 0, "b", "0");
    }

    private void sendDuringRandomFault(MemoryRecords batch, Random random) {
        if (random.nextInt(4) == 0) {
            batch.buffer().put(62, (byte) 9);
        }
        List<Integer> pausedIds = random.nextInt(4) == 0 ? List.of(2, 3) : List.of();
        pausedIds.forEach(brokerId -> cluster.simulation.getNode(brokerId).pause());
        cluster.simulation.runForMs(random.nextInt(2_000));
        client.sendRequest(Requests.createProduce(topic, 0, batch));
        cluster.simulation.runForMs(random.nextInt(2_000));
        pausedIds.forEach(brokerId -> cluster.simulation.getNode(brokerId).resume());
    }
}
