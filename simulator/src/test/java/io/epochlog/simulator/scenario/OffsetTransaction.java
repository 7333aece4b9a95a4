package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.TOPIC_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;

/** One transaction that commits an offset of partition 0. Its ID equals the group's, so both have one coordinator. */
final class OffsetTransaction {
    private static final String ID = "billing";

    private final KafkaTestClient coordinator;
    private final InitProducerIdResponseData producer;

    OffsetTransaction(KafkaTestClient coordinator) {
        this.coordinator = coordinator;
        producer = (InitProducerIdResponseData) coordinator.callApi(
                new InitProducerIdRequestData().setTransactionalId(ID).setTransactionTimeoutMs(60_000), 5);
    }

    void addOffset(long offset, int leaderEpoch) {
        var position = new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition()
                .setCommittedOffset(offset)
                .setCommittedLeaderEpoch(leaderEpoch);
        var response = (TxnOffsetCommitResponseData) coordinator.callApi(
                new TxnOffsetCommitRequestData()
                        .setTransactionalId(ID)
                        .setGroupId(ID)
                        .setProducerId(producer.producerId())
                        .setProducerEpoch(producer.producerEpoch())
                        .setTopics(List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                                .setName(TOPIC_NAME)
                                .setPartitions(List.of(position)))),
                5);
        assertThat(response.topics().getFirst().partitions().getFirst().errorCode())
                .isEqualTo(Errors.NONE.code());
    }

    void commitTransaction() {
        var response = (EndTxnResponseData) coordinator.callApi(
                new EndTxnRequestData()
                        .setTransactionalId(ID)
                        .setProducerId(producer.producerId())
                        .setProducerEpoch(producer.producerEpoch())
                        .setCommitted(true),
                5);
        assertThat(response.errorCode()).isEqualTo(Errors.NONE.code());
    }
}
