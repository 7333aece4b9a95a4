package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Refusals of TxnOffsetCommit after which a Java producer can abort and continue. */
class AbortableCommitTest {
    private final CoordinatorFixture fixture =
            CoordinatorFixture.startCoordinator(1, MemoryLimitTest.createSettings(1 << 20));
    private final Uuid topicId = fixture.createTopic("wide", 1_000);

    @BeforeEach
    void finalizeUpgrade() {
        fixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
    }

    /** The coordinator gives the same verdict at the heap limit of transactions. */
    @ParameterizedTest
    @CsvSource({"3, INVALID_TXN_STATE", "4, TRANSACTION_ABORTABLE"})
    void commitOutsideTransactionIsAbortableIfClientKnowsThatError(int version, Errors expectedError) {
        assertThat(commitOffset(createProducer(), "billing", version)).isEqualTo(expectedError);
    }

    @Test
    void commitAboveMemoryLimitIsAbortable() {
        InitProducerIdResponseData producer = createProducer();
        int[] partitionIndexes = IntStream.range(0, 1_000).toArray();
        assertThat(IntStream.range(0, 200)
                        .mapToObj(index -> new OffsetClient(fixture, "group-" + index, "wide", topicId)
                                .commitOffset(1, partitionIndexes)))
                .endsWith(Errors.INVALID_COMMIT_OFFSET_SIZE);

        assertThat(commitOffset(producer, "billing", 5)).isEqualTo(Errors.TRANSACTION_ABORTABLE);
    }

    private InitProducerIdResponseData createProducer() {
        return (InitProducerIdResponseData) fixture.callTransactionApi(
                new InitProducerIdRequestData().setTransactionalId("writer").setTransactionTimeoutMs(60_000), 5);
    }

    private Errors commitOffset(InitProducerIdResponseData producer, String groupId, int version) {
        var partition = new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition().setCommittedOffset(1);
        var response = (TxnOffsetCommitResponseData) fixture.callTransactionApi(
                new TxnOffsetCommitRequestData()
                        .setTransactionalId("writer")
                        .setProducerId(producer.producerId())
                        .setProducerEpoch(producer.producerEpoch())
                        .setGroupId(groupId)
                        .setTopics(List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                                .setName("wide")
                                .setPartitions(List.of(partition)))),
                version);
        return Errors.forCode(
                response.topics().getFirst().partitions().getFirst().errorCode());
    }
}
