package io.epochlog.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.ExpectedFailures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No partition or connection waits forever behind another. */
class FetchFairnessTest {
    private static final int MIB = 1 << 20;

    @Test
    void cachedPartitionAlternatesWithReplayFromDisk() {
        TestCluster cluster = new TestCluster();
        Topic topic = cluster.createTopic("events", 2);
        TestClient client = cluster.connectClient(1);
        client.produceRecords(topic, 0, 0, 100, 3_000);
        client.produceRecords(topic, 1, 0, 1, 1_000);

        List<Long> cachedOffsets = new ArrayList<>();
        for (int offset = 0; offset < 2; offset++) {
            client.sendRequest(
                    Requests.createFetch(topic, Requests.createPosition(0, offset), Requests.createPosition(1, 0))
                            .setMaxBytes(3_500));
            cachedOffsets.addAll(
                    Requests.listOffsets(client.receiveFetchResults().getLast()));
        }

        assertThat(cachedOffsets).containsExactly(0L);
    }

    @Test
    void largeBatchesWaitInOrderWhileTheBudgetIsUnsent() {
        LargeBatchFixture fixture = new LargeBatchFixture();
        List<TestClient> consumers =
                Stream.generate(fixture::startFetch).limit(3).toList();
        consumers.getFirst().close();
        List<TestClient> answered = new ArrayList<>();
        consumers.forEach(consumer -> consumer.responseListener = () -> answered.add(consumer));
        assertThat(consumers).allMatch(consumer -> consumer.getResponseCount() == 0);

        fixture.slowReader.setUnsentBytes(0);
        fixture.cluster.simulation.runForMs(10);

        assertThat(answered).isEqualTo(consumers.subList(1, 3));
        answered.forEach(consumer -> assertThat(receiveOffsets(consumer)).containsExactly(0L));
        assertThat(fixture.cluster.readGauge(1, "kafka_unsent_response_bytes")).isZero();
    }

    @Test
    void ordinaryBatchDoesNotWaitBehindLargeOnes() {
        LargeBatchFixture fixture = new LargeBatchFixture();
        fixture.startFetch();
        TestClient client = fixture.cluster.connectClient(1);
        client.produceRecords(fixture.topic, 1, 0, 1, 1_000_000);
        client.sendRequest(Requests.createFetch(fixture.topic, Requests.createPosition(1, 0)));

        assertThat(receiveOffsets(client)).containsExactly(0L);
    }

    @Test
    void fastReaderOfLargeBatchesDoesNotWaitForSlowOnes() {
        LargeBatchFixture fixture = new LargeBatchFixture();
        fixture.slowReader.setUnsentBytes(0);
        TestClient fastReader = fixture.startFetch();
        fixture.slowReader.setUnsentBytes(100 * MIB);

        fastReader.sendRequest(Requests.createFetch(fixture.topic, Requests.createPosition(0, 0)));
        fixture.cluster.simulation.runForMs(200);

        assertThat(fastReader.getResponseCount()).isEqualTo(2);
    }

    /** The broker learns the speed of a connection only from a transfer. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void firstLargeBatchOfNewReaderDoesNotWaitForSlowOnes() {
        TestClient newReader = ExpectedFailures.runSetUp(() -> new LargeBatchFixture().startFetch());

        assertThat(newReader.getResponseCount())
                .as("responseCount after 200 ms")
                .isOne();
    }

    @Test
    void readerWaitsAgainAfterASlowTransfer() {
        LargeBatchFixture fixture = new LargeBatchFixture();
        fixture.slowReader.setUnsentBytes(0);
        TestClient reader = fixture.startFetch();
        reader.setUnsentBytes(3_000_000);
        fixture.cluster.simulation.runForMs(1_000);
        reader.setUnsentBytes(0);
        fixture.slowReader.setUnsentBytes(100 * MIB);

        reader.sendRequest(Requests.createFetch(fixture.topic, Requests.createPosition(0, 0)));
        fixture.cluster.simulation.runForMs(200);

        assertThat(reader.getResponseCount()).isEqualTo(1);
    }

    @Test
    void readerKeepsItsQueuePositionAfterTheTimeout() {
        LargeBatchFixture fixture = new LargeBatchFixture();
        TestClient earlier = fixture.startFetch();
        fixture.cluster.simulation.runForMs(5_000);
        TestClient later = fixture.startFetch();
        assertThat(receiveOffsets(earlier)).isEmpty();
        earlier.sendRequest(Requests.createFetch(fixture.topic, Requests.createPosition(0, 0)));
        fixture.cluster.simulation.runForMs(200);
        List<TestClient> answered = new ArrayList<>();
        List.of(earlier, later).forEach(consumer -> consumer.responseListener = () -> answered.add(consumer));

        fixture.slowReader.setUnsentBytes(0);
        fixture.cluster.simulation.runForMs(10);

        assertThat(answered).containsExactly(earlier, later);
        assertThat(receiveOffsets(earlier)).containsExactly(0L);
    }

    @Test
    void waitForTheBudgetEndsAtItsTimeoutOrAtAnotherRequest() {
        LargeBatchFixture fixture = new LargeBatchFixture();
        TestClient expired = fixture.startFetch();
        TestClient interrupted = fixture.startFetch();
        interrupted.sendRequest(Requests.createMetadata("events"));
        fixture.cluster.simulation.runForMs(10);

        assertThat(interrupted.getResponseCount()).isEqualTo(2);
        assertThat(receiveOffsets(interrupted)).isEmpty();
        assertThat(receiveOffsets(expired)).isEmpty();
        assertThat(fixture.slowReader.closed).isFalse();
    }

    @Test
    void clientThatStopsReadingIsClosedOnlyOnceAnotherWaits() {
        LargeBatchFixture fixture = new LargeBatchFixture();
        fixture.slowReader.outputStalled = true;
        fixture.cluster.simulation.runForMs(1_000);
        assertThat(fixture.slowReader.closed).isFalse();

        assertThat(receiveOffsets(fixture.startFetch())).containsExactly(0L);
        assertThat(fixture.slowReader.closed).isTrue();
    }

    @Test
    void lookupsByTimeLeaveDiskReadsToOthersAndEndWithTheirConnection() {
        TestCluster cluster = new TestCluster();
        Topic topic = cluster.createTopic("events", 1);
        TestClient client = cluster.connectClient(1);
        client.produceRecords(topic, 0, 0, 400, 1_000);
        ListOffsetsRequestData request = Requests.createListOffsets(topic, 1_005);
        request.topics()
                .forEach(entry -> entry.setPartitions(
                        Collections.nCopies(1_000, entry.partitions().getFirst())));
        LongSupplier reservedBytes = () -> cluster.readGauge(1, "kafka_disk_read_bytes_in_progress");

        client.sendRequest(request);
        cluster.simulation.runUntil(() -> reservedBytes.getAsLong() > 0, 1_000);
        assertThat(reservedBytes.getAsLong()).isLessThan(KafkaApiSettings.DEFAULTS.maxColdReadBytes() / 2);
        client.close();
        cluster.simulation.runForMs(50);

        assertThat(reservedBytes.getAsLong()).isZero();
    }

    @Test
    void closesConnectionWhoseLookupRepeatsAPartitionTooOften() {
        TestCluster cluster = new TestCluster();
        Topic topic = cluster.createTopic("events", 1);
        ListOffsetsRequestData byTime = Requests.createListOffsets(topic, 0);
        byTime.topics()
                .forEach(entry -> entry.setPartitions(
                        Collections.nCopies(1_002, entry.partitions().getFirst())));
        OffsetForLeaderEpochRequestData byEpoch = Requests.createEpochLookup(topic, 0, -1);
        byEpoch.topics()
                .forEach(entry -> entry.setPartitions(
                        Collections.nCopies(1_002, entry.partitions().getFirst())));

        for (ApiMessage request : List.of(byTime, byEpoch)) {
            TestClient client = cluster.connectClient(1);
            client.sendRequest(request);
            cluster.simulation.runForMs(10);
            assertThat(client.closed).isTrue();
        }
    }

    private static List<Long> receiveOffsets(TestClient consumer) {
        FetchResponseData.PartitionData result = consumer.receiveFetchResults().getFirst();
        assertThat(result.errorCode()).isZero();
        return Requests.listOffsets(result);
    }

    /** One batch of 3 MB, and a client whose unsent responses exceed the budget. */
    private static final class LargeBatchFixture {
        final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS, StorageSettings.DEFAULTS);
        final Topic topic = cluster.createTopic("events", 2, Map.of("max.message.bytes", "4000000"));
        final TestClient slowReader = cluster.connectClient(1);

        LargeBatchFixture() {
            slowReader.produceRecords(topic, 0, 0, 1, 3_000_000);
            slowReader.setUnsentBytes(100 * MIB);
        }

        TestClient startFetch() {
            TestClient consumer = cluster.connectClient(1);
            consumer.sendRequest(Requests.createFetch(topic, Requests.createPosition(0, 0)));
            cluster.simulation.runForMs(200);
            return consumer;
        }
    }
}
