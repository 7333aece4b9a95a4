package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R12 with whole brokers: a topic of 100 records is deleted and created again. */
final class RecreationScenarioTest {
    private static final PartitionId SUCCESSOR_ID = new PartitionId(new UUID(2, 2), 0);

    private ClusterScenario scenario = new ClusterScenario();
    private long recordCount;

    @Test
    void everyPositionInDeletedTopicContinuesWithFirstRecordOfSuccessor() {
        recreateTopic();
        KafkaTestClient client = scenario.connectClient(A);
        assertThat(client.listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo("offset=101");
        assertThat(client.listLatestOffset()).isEqualTo("offset=101");
        assertThat(client.deleteRecords(101)).isEqualTo("logStartOffset=101");
        assertThat(List.of(0L, 40L, 100L, 101L))
                .allSatisfy(position -> assertThat(fetchOffsets(A, position)).isEmpty());

        scenario.commitRecords(A, 2);

        assertThat(List.of(0L, 40L, 100L, 101L))
                .allSatisfy(position -> assertThat(fetchOffsets(A, position)).containsExactly(101L, 102L));
        assertThat(client.listOffset(0)).isEqualTo("offset=101");
        assertThat(client.findEpochEnd(0)).isEqualTo(new LogPosition(0, 0).toString());
    }

    /** The successor has two batches of five records, from offset 101. */
    @ParameterizedTest
    @CsvSource({
        "none, 103, 0",
        "gzip, 103, 0",
        "none, 106, 0",
        "gzip, 110, 0",
        "none, 111, 0",
        "none, 103, -2",
        "lz4, 110, -86400000"
    })
    void positionInDeletedTopicContinuesAtLogStartOffset(
            String compressionName, long logStartOffset, long timestampMs) {
        recreateTopic(Map.of("require.idempotence", "false"));
        writeBatch(compressionName, timestampMs);
        writeBatch(compressionName, timestampMs);
        scenario.checker.getDeletionChecker().recordDeletionRequest(SUCCESSOR_ID, logStartOffset);
        assertThat(scenario.connectClient(A).deleteRecords(logStartOffset))
                .isEqualTo("logStartOffset=" + logStartOffset);

        for (long position : List.of(0L, 40L, 100L)) {
            List<Long> offsets = fetchOffsets(A, position);
            if (!offsets.isEmpty()) {
                offsets.addAll(fetchOffsets(A, offsets.getLast() + 1));
            }
            assertThat(offsets)
                    .isEqualTo(LongStream.range(logStartOffset, 111).boxed().toList());
        }
        assertThat(scenario.connectClient(A).findEpochEnd(0)).isEqualTo(new LogPosition(0, 0).toString());
        assertThat(Errors.forCode(fetchPartition(A, 101).errorCode())).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void positionInDeletedTopicContinuesAtLogStartOffsetInTheBucket() {
        scenario = new TieredScenario(TieredScenario.UPLOADS).scenario;
        recreateTopic(
                Map.of("require.idempotence", "false", "remote.storage.enable", "true", "local.retention.bytes", "0"));
        writeBatch("zstd", -2);
        scenario.waitUntil(() -> scenario.findLog(A, SUCCESSOR_ID).getLogStartOffset() == 106);
        scenario.checker.getDeletionChecker().recordDeletionRequest(SUCCESSOR_ID, 103);
        assertThat(scenario.connectClient(A).deleteRecords(103)).isEqualTo("logStartOffset=103");

        // No response waits for the bucket, so the first only starts the download.
        assertThat(fetchOffsets(A, 40)).isEmpty();
        scenario.runForMs(500);
        assertThat(fetchOffsets(A, 40)).containsExactly(103L, 104L, 105L);
    }

    @Test
    void firstOffsetOfEmptySuccessorSurvivesFailover() {
        recreateTopic();
        scenario.getNode(A).kill();
        scenario.waitUntil(
                () -> scenario.isEpochCommitted(B, SUCCESSOR_ID) || scenario.isEpochCommitted(C, SUCCESSOR_ID));
        int leaderId = scenario.isEpochCommitted(B, SUCCESSOR_ID) ? B : C;

        scenario.commitRecords(leaderId, 1);

        assertThat(fetchOffsets(leaderId, 40)).containsExactly(101L);
    }

    @Test
    void transactionalCommitOfPositionInDeletedTopicStoresFirstOffset() {
        KafkaTestClient coordinator = connectToCoordinator();
        OffsetTransaction transaction = new OffsetTransaction(coordinator);
        recreateTopic();

        transaction.addOffset(40, 0);
        transaction.commitTransaction();

        scenario.runForMs(1_000);
        assertThat(coordinator.fetchGroupOffset()).isEqualTo("offset=101");
    }

    @Test
    void positionOfProtectedGroupInDeletedTopicReleasesNoRecord() {
        KafkaTestClient coordinator = connectToCoordinator();
        recreateTopic();
        scenario.commitRecords(A, 200);
        assertThat(coordinator.commitGroupOffset(40)).isEqualTo("committed");
        assertThat(scenario.callController(
                        A, new ControllerRequest.SetProtection(SUCCESSOR_ID.topicId(), "billing", true)))
                .isInstanceOf(ControllerReply.Success.class);

        assertThat(scenario.connectClient(A).deleteRecords(102)).isEqualTo("POLICY_VIOLATION");
        assertThat(coordinator.commitGroupOffset(150)).isEqualTo("committed");
        scenario.checker.getDeletionChecker().recordDeletionRequest(SUCCESSOR_ID, 150);
        assertThat(scenario.connectClient(A).deleteRecords(150)).isEqualTo("logStartOffset=150");
        assertThat(coordinator.commitGroupOffset(120)).isEqualTo("OFFSET_OUT_OF_RANGE");
        assertThat(coordinator.commitGroupOffset(40)).isEqualTo("committed");
        assertThat(coordinator.fetchGroupOffset()).isEqualTo("offset=150");
    }

    @Test
    void automaticCreationStartsAtFirstOffset() {
        scenario.callController(
                A,
                new ControllerRequest.AlterClusterSettings(
                        Map.of("auto.create.topics.enable", "true"), List.of(), false));
        fillAndDeleteTopic();
        scenario.runForMs(2_000);

        scenario.connectClient(A)
                .callApi(
                        new MetadataRequestData()
                                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(TOPIC_NAME))),
                        12);

        scenario.waitUntil(() -> scenario.getImage().findTopic(TOPIC_NAME) != null);
        assertThat(scenario.getImage().findTopic(TOPIC_NAME).partitions())
                .extracting(state -> state.getGaps().getFirstOffset())
                .containsOnly(101L);
    }

    private void fillAndDeleteTopic() {
        scenario.commitRecords(A, 100);
        assertThat(scenario.callController(A, new ControllerRequest.DeleteTopic(Scenario.TOPIC_ID)))
                .isInstanceOf(ControllerReply.Success.class);
    }

    private void writeBatch(String compressionName, long timestampMs) {
        SimpleRecord[] records = LongStream.range(0, 5)
                .mapToObj(_ -> new SimpleRecord(
                        0,
                        ByteBuffer.allocate(Long.BYTES)
                                .putLong(++recordCount << 32)
                                .array()))
                .toArray(SimpleRecord[]::new);
        MemoryRecords batch =
                MemoryRecords.withRecords(Compression.of(compressionName).build(), records);
        BatchHeader.describeRecords(
                batch.buffer(), BatchHeader.getAttributes(batch.buffer(), 0), timestampMs, timestampMs, records.length);
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(1_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(TOPIC_NAME)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData().setRecords(batch))));
        KafkaTestClient client = scenario.connectClient(A);
        client.sendRequest(request, 12);
        assertThat(client.receiveProduceResult()).startsWith("offset=");
    }

    private void recreateTopic() {
        recreateTopic(Map.of());
    }

    private void recreateTopic(Map<String, String> settings) {
        fillAndDeleteTopic();
        scenario.callController(
                A,
                new ControllerRequest.CreateTopic(
                        SUCCESSOR_ID.topicId(), TOPIC_NAME, -1, -1, List.of(List.of(A, B, C)), settings, false));
        scenario.waitUntil(() -> scenario.isEpochCommitted(A, SUCCESSOR_ID));
    }

    private KafkaTestClient connectToCoordinator() {
        scenario.connectClient(A).findCoordinatorId();
        scenario.runForMs(2_000);
        return scenario.connectClient(scenario.connectClient(A).findCoordinatorId());
    }

    /** Sends a Fetch that has neither a topic ID nor an epoch. */
    private FetchResponseData.PartitionData fetchPartition(int brokerId, long position) {
        FetchRequestData request = new FetchRequestData()
                .setMaxWaitMs(50)
                .setTopics(List.of(new FetchRequestData.FetchTopic()
                        .setTopic(TOPIC_NAME)
                        .setPartitions(List.of(new FetchRequestData.FetchPartition()
                                .setFetchOffset(position)
                                .setPartitionMaxBytes(1 << 20)))));
        var response = (FetchResponseData) scenario.connectClient(brokerId).callApi(request, 11);
        return response.responses().getFirst().partitions().getFirst();
    }

    private List<Long> fetchOffsets(int brokerId, long position) {
        var partition = fetchPartition(brokerId, position);
        assertThat(Errors.forCode(partition.errorCode())).isEqualTo(Errors.NONE);
        List<Long> offsets = new ArrayList<>();
        ((MemoryRecords) partition.records()).records().forEach(record -> offsets.add(record.offset()));
        return offsets;
    }
}
