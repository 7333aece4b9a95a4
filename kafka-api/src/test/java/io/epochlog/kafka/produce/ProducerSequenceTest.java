package io.epochlog.kafka.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.PartitionLog;
import io.epochlog.storage.StorageSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The decision table of docs/producers.md, and clients' request patterns. Each letter of a text is one record's value. */
class ProducerSequenceTest {
    private static final long PRODUCER_ID = 77;
    private static final String RETRY = "NOT_ENOUGH_REPLICAS";
    private static final String FAIL = "INVALID_RECORD";
    private static final String TOO_LARGE = "MESSAGE_TOO_LARGE";
    private static final String UNDECIDED = "NOT_ENOUGH_REPLICAS_AFTER_APPEND";
    private static final char OVERSIZED = '#';

    private final TestCluster cluster = new TestCluster();
    private final Topic topic = cluster.createTopic("events", 1, Map.of("max.message.bytes", "20000"));
    private int leaderId = 1;
    private TestClient client = cluster.connectClient(leaderId);
    private CompressionType compression = CompressionType.NONE;
    private long timestampMs = getWallClockMs();
    private int otherSequence;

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

    /** librdkafka resends all its unacknowledged batches together, and a success acknowledges the earlier ones too. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void acknowledgesPipelinedBatchOnlyIfItsPredecessorsAreStored(int seed) {
        Random random = new Random(seed);
        String values = "abcdefghijklmnopqrstuvwxyz".repeat(20);
        int acknowledgedCount = 0;
        for (int round = 0; round < 100; round++) {
            int firstSequence = acknowledgedCount;
            int endSequence = firstSequence + random.nextInt(2, 6);
            for (int sequence = firstSequence; sequence < endSequence; sequence++) {
                sendDuringRandomFault(createBatch(1, sequence, values.substring(sequence, sequence + 1)), random);
            }
            for (int sequence = firstSequence; sequence < endSequence; sequence++) {
                String result = receiveResult();
                if (result.equals("" + sequence)) {
                    acknowledgedCount = sequence + 1;
                } else {
                    assertThat(result).isIn(RETRY, UNDECIDED, "CORRUPT_MESSAGE");
                }
            }
        }
        assertThat(acknowledgedCount).isGreaterThan(20);
        assertThat(readValues()).startsWith(values.substring(0, acknowledgedCount));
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
        assertResults(0, 3, "de", RETRY, "-1", "-1");
        assertResult(0, 5, "f", "6");
        assertThat(readValues()).isEqualTo("abcdef");
    }

    @Test
    void answersBySequencesOnceTheOriginalIsDeleted() {
        for (int sequence = 0; sequence < 16; sequence += 2) {
            assertResult(0, sequence, "ab", "" + sequence);
        }
        deleteAllRecords();
        assertResult(0, 6, "ab", "6");
        assertResult(0, 14, "ab", "14");
        assertResult(0, 0, "ab", "DUPLICATE_SEQUENCE_NUMBER");
        assertResult(0, 14, "x", FAIL);
        assertResults(0, Integer.MAX_VALUE - 9, "x", RETRY, FAIL);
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
    void failsRenumberedBatchOncePerStoredBatch(boolean evicted) {
        assertResult(0, 0, "a", "0");
        assertResult(0, 1, "b", "1");
        timestampMs -= 5;
        assertResult(0, 2, "c", "2");
        timestampMs += 5;
        appendOtherRecords(evicted ? 100 : 0);
        assertResults(1, 0, "b", FAIL, FAIL);
        assertResult(2, 0, "b", "" + getLog().getLogEndOffset());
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
    void failsRenumberedBatchWhoseOriginalIsDeletedButNotForever() {
        assertResult(0, 0, "a", "0");
        deleteAllRecords();
        for (int epoch = 1; epoch <= 8; epoch++) {
            assertResult(epoch, 0, "a", FAIL);
        }
        assertResult(9, 0, "a", "" + getLog().getLogEndOffset());
        deleteAllRecords();
        cluster.simulation.runForMs(2_000);
        timestampMs = getWallClockMs() + 3_599_000;
        assertResult(10, 0, "a", "" + getLog().getLogEndOffset());
    }

    @ParameterizedTest(name = "segmentDropped={0}")
    @ValueSource(booleans = {false, true})
    void appendsBatchOfHigherEpochThatIsNewerThanTheDeletedRecords(boolean segmentDropped) {
        assertResult(0, 0, "a", "0");
        cluster.connectClient(leaderId)
                .produceRecords(topic, 0, otherSequence, ++otherSequence, StorageSettings.TINY.chunkBytes());
        // A later chunk of the same segment has a higher timestamp than the new batch.
        SimpleRecord laterRecord = new SimpleRecord(timestampMs + (segmentDropped ? 0 : 120_000), new byte[1]);
        assertThat(produceBatch(MemoryRecords.withIdempotentRecords(
                        Compression.NONE, PRODUCER_ID + 1, (short) 0, 0, laterRecord)))
                .isEqualTo("2");
        appendOtherRecords(100);
        getLog().advanceLogStart(segmentDropped ? getLog().getHighWatermark() : 1);
        appendOtherRecords(100);

        assertResult(1, 0, "a", FAIL);
        timestampMs += 60_000;
        assertResult(2, 0, "b", "" + getLog().getLogEndOffset());
    }

    @Test
    void failsDelayedCopyOfRenumberedBatchAfterTheLastBoundedFailure() {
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
        for (int epoch = 1; epoch <= 16; epoch++) {
            assertResult(epoch, 0, "b", FAIL);
            moveLeader(1 + epoch % 3);
        }
        assertResult(17, 0, "b", "1");
    }

    @Test
    void failsOtherTimestampOnlyFromAnotherConnection() {
        assertResult(1, 0, "a", "0");
        timestampMs++;
        assertResult(1, 0, "a", "1");
        timestampMs++;
        reconnectClient();
        assertResult(1, 0, "a", FAIL);
        assertResult(2, 0, "a", "2");
    }

    @Test
    void failsOtherEpochAndTimestampOnlyAfterReuse() {
        assertResult(0, 0, "a", "0");
        timestampMs++;
        assertResult(1, 0, "a", "1");
        assertResult(1, 0, "b", "2");
        timestampMs++;
        reconnectClient();
        assertResult(2, 0, "b", FAIL);
        assertResult(3, 0, "b", "3");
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

    private void assertResults(int epoch, int firstSequence, String values, String... expectedResults) {
        for (String expectedResult : expectedResults) {
            assertResult(epoch, firstSequence, values, expectedResult);
        }
    }

    private void assertResult(int epoch, int firstSequence, String values, String expectedResult) {
        assertThat(produceBatch(createBatch(epoch, firstSequence, values))).isEqualTo(expectedResult);
    }

    private String produceBatch(MemoryRecords batch) {
        client.sendRequest(Requests.createProduce(topic, 0, batch));
        return receiveResult();
    }

    private void sendBatch(int epoch, int firstSequence, String values) {
        client.sendRequest(Requests.createProduce(topic, 0, createBatch(epoch, firstSequence, values)));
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

    /** Returns the offset, or the name of the error. */
    private String receiveResult() {
        PartitionProduceResponse result = client.receiveProduceResult();
        return result.errorCode() == 0
                ? "" + result.baseOffset()
                : Errors.forCode(result.errorCode()).name();
    }

    private MemoryRecords createBatch(int epoch, int firstSequence, String values) {
        return createBatch(
                epoch,
                firstSequence,
                values.chars()
                        .mapToObj(value -> new SimpleRecord(
                                timestampMs, value == OVERSIZED ? new byte[20_000] : new byte[] {(byte) value}))
                        .toArray(SimpleRecord[]::new));
    }

    private MemoryRecords createBatch(int epoch, int firstSequence, SimpleRecord... records) {
        return MemoryRecords.withIdempotentRecords(
                Compression.of(compression).build(), PRODUCER_ID, (short) epoch, firstSequence, records);
    }

    private String readValues() {
        StringBuilder values = new StringBuilder();
        TestClient consumer = cluster.connectClient(leaderId);
        for (long offset = getLog().getLogStartOffset(); offset < getLog().getLogEndOffset(); ) {
            MemoryRecords records = (MemoryRecords) consumer.fetchPartition(topic, Requests.createPosition(0, offset))
                    .records();
            for (RecordBatch batch : records.batches()) {
                batch.ensureValid();
                offset = batch.nextOffset();
                if (batch.producerId() == PRODUCER_ID) {
                    batch.forEach(record -> values.append(UTF_8.decode(record.value())));
                }
            }
        }
        return values.toString();
    }

    /** 100 batches evict everything earlier from the tail cache. */
    private void appendOtherRecords(int batchCount) {
        cluster.connectClient(leaderId).produceRecords(topic, 0, otherSequence, otherSequence + batchCount, 4_000);
        otherSequence += batchCount;
    }

    private void deleteAllRecords() {
        appendOtherRecords(100);
        getLog().advanceLogStart(getLog().getHighWatermark());
        appendOtherRecords(100);
    }

    private void moveLeader(int brokerId) {
        leaderId = brokerId;
        cluster.moveLeader(topic, 0, brokerId);
        reconnectClient();
    }

    private void reconnectClient() {
        client = cluster.connectClient(leaderId);
    }

    private PartitionLog getLog() {
        return cluster.findLog(topic, 0, leaderId);
    }

    private long getReuseCount() {
        return cluster.getCount(leaderId, "kafka_reused_sequences_total");
    }

    private long getWallClockMs() {
        return cluster.simulation.getNode(1).getWallClockMs();
    }
}
