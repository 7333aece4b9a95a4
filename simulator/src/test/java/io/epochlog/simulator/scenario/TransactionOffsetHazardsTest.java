package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.TransactionScenario.startProducer;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.Topic;
import io.epochlog.simulator.client.TransactionRequests;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Group offsets in transactions, on whole brokers. */
final class TransactionOffsetHazardsTest {
    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "2, true", "2, false"})
    void pendingOffsetStaysPendingThroughCompactionAndFailover(int protocolVersion, boolean committed) {
        TransactionScenario producer = startProducer(protocolVersion);
        producer.connectCoordinator().commitGroupOffset(3);
        producer.writeGroupOffset(5);
        ApiMessage otherWrite =
                TransactionRequests.createUninitialized("other", "", "").createInit(1_000);
        while (producer.scenario.cluster.getCount("group_compactions_total") < 2) {
            assertThat(producer.callCoordinator(otherWrite, 4)).isEqualTo(Errors.NONE);
        }
        producer.moveLeaders(C);

        assertThat(producer.fetchStableGroupOffset()).isEqualTo("UNSTABLE_OFFSET_COMMIT");
        assertThat(producer.connectCoordinator().fetchGroupOffset()).isEqualTo("offset=3");
        producer.endTransaction(committed);
        assertThat(producer.fetchStableGroupOffset()).isEqualTo(committed ? "offset=5" : "offset=3");
    }

    /** KafkaJS, kafka-python and aiokafka send these versions, which cannot require stable offsets. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void consumerOfEarlierVersionWaitsForPendingOffset(int version) {
        TransactionScenario producer = startProducer(2);
        producer.connectCoordinator().commitGroupOffset(2);
        producer.writeGroupOffset(7);
        OffsetFetchRequestData request =
                producer.requests.createStableOffsetFetch().setRequireStable(false);
        assertThat(producer.callCoordinator(request, version)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(producer.callCoordinator(request.duplicate().setTopics(null), 5))
                .isEqualTo(Errors.NONE);

        KafkaTestClient consumer = producer.connectCoordinator();
        consumer.sendRequest(request, version);
        producer.scenario.runForMs(50);
        producer.endTransaction(true);

        assertThat(consumer.receiveResult(
                        OffsetFetchResponseData.class,
                        response -> "offset=" + TransactionRequests.readOffset(response)))
                .isEqualTo("offset=7");
    }

    @Test
    void operatorFindsAndAbortsTransactionWithOnlyOffsets() {
        TransactionScenario producer = startProducer(2);
        producer.writeGroupOffset(5);
        DescribeProducersRequestData request = new DescribeProducersRequestData();
        request.topics()
                .add(new DescribeProducersRequestData.TopicRequest()
                        .setName(Topic.OFFSETS_TOPIC_NAME)
                        .setPartitionIndexes(List.of(0)));

        var response =
                (DescribeProducersResponseData) producer.connectCoordinator().callApi(request, 0);

        assertThat(response.topics().getFirst().partitions().getFirst().activeProducers())
                .extracting(DescribeProducersResponseData.ProducerState::producerId)
                .containsExactly(producer.requests.producerId());
        assertThat(producer.writeOffsetsMarker(true)).isEqualTo(Errors.INVALID_REQUEST);
        assertThat(producer.writeOffsetsMarker(false)).isEqualTo(Errors.NONE);
        assertThat(producer.requestEnd(true)).isEqualTo(Errors.PRODUCER_FENCED);
        producer.scenario.runForMs(100);
        assertThat(producer.fetchStableGroupOffset()).isEqualTo("offset=-1");
    }

    @Test
    void laterCommitWinsAfterEachFailover() {
        TransactionScenario producer = startProducer(2);
        for (int brokerId : List.of(C, A, B)) {
            producer.writeGroupOffset(brokerId);
            producer.moveLeaders(brokerId);
            producer.endTransaction(true);
            assertThat(producer.fetchStableGroupOffset()).isEqualTo("offset=" + brokerId);
        }

        producer.writeGroupOffset(7);
        producer.connectCoordinator().commitGroupOffset(6);
        producer.endTransaction(true);
        assertThat(producer.fetchStableGroupOffset()).isEqualTo("offset=6");
    }

    @Test
    void delayedCommitOfVersion1DoesNotReplaceOffsetOfNextTransaction() {
        TransactionScenario producer = startProducer(1);
        KafkaTestClient abandoned = producer.connectCoordinator();
        producer.writeGroupOffset(3);
        producer.endTransaction(true);
        producer.writeGroupOffset(5);

        abandoned.sendRequest(producer.requests.createOffsetCommit(3), 3);
        producer.scenario.runForMs(100);
        producer.endTransaction(true);

        assertThat(producer.fetchStableGroupOffset()).isEqualTo("offset=5");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deletionRemovesPendingOffset(boolean wholeGroup) {
        TransactionScenario producer = startProducer(2);
        producer.scenario.cluster.createTopic("other", 1, Map.of());
        producer.connectCoordinator()
                .callApi(
                        new OffsetCommitRequestData()
                                .setGroupId(TransactionScenario.GROUP_ID)
                                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                                        .setName("other")
                                        .setPartitions(
                                                List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition())))),
                        8);
        producer.writeGroupOffset(5);
        OffsetDeleteRequestData offsetDeletion = new OffsetDeleteRequestData().setGroupId(TransactionScenario.GROUP_ID);
        offsetDeletion
                .topics()
                .add(new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                        .setName(Scenario.TOPIC_NAME)
                        .setPartitions(List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));

        producer.connectCoordinator()
                .callApi(
                        wholeGroup
                                ? new DeleteGroupsRequestData().setGroupsNames(List.of(TransactionScenario.GROUP_ID))
                                : offsetDeletion,
                        0);
        producer.moveLeaders(C);
        producer.endTransaction(true);

        assertThat(producer.fetchStableGroupOffset()).isEqualTo("offset=-1");
    }
}
