package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.api.GroupSettings;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.Test;

/** A transactional commit runs a postponed review while later operations wait for space in the next write. */
class TransactionalReviewOrderTest {
    private static final long FIRST_OFFSET = 1_000;
    private static final int MAX_BATCH_BYTES = 100_000;
    private static final int METADATA_BYTES = 4_000;

    private final CoordinatorFixture fixture =
            CoordinatorFixture.startCoordinator(1, GroupSettings.DEFAULTS.withOffsetsLog(1, MAX_BATCH_BYTES, 64 << 20));

    @Test
    void laterOperationDoesNotOvertakeCommitThatRunsReview() {
        fixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
        createConsumedTopic("scans");
        Uuid eventsId = createConsumedTopic("events");
        OffsetClient otherClient = new OffsetClient(fixture, "audit", "payments", fixture.createTopic("payments", 1));
        var producer = (InitProducerIdResponseData) fixture.callTransactionApi(
                new InitProducerIdRequestData().setTransactionalId("writer").setTransactionTimeoutMs(60_000), 5);
        fixture.awaitResponse(sendCommit(producer, 1));

        // The verifications of both transactional commits wait for one write.
        fixture.leader.commitsSuspended = true;
        var _ = sendCommit(producer, FIRST_OFFSET + 1);
        CompletableFuture<ApiMessage> lastCommit = sendCommit(producer, FIRST_OFFSET + 2);
        fixture.simulation.runForMs(20);
        fillTwoWrites(otherClient);
        commitOneWrite();

        // Both commits now wait behind full writes, and the review of "events" waits for that of "scans".
        fixture.hideTopic("scans", FIRST_OFFSET);
        fixture.simulation.runForMs(20);
        fixture.hideTopic("events", FIRST_OFFSET);
        fixture.createSuccessor("events", 1, 1, FIRST_OFFSET, TopicConfig.DEFAULTS);
        fixture.simulation.runForMs(20);
        fixture.leader.commitsSuspended = false;
        fixture.awaitResponse(lastCommit);
        fixture.callTransactionApi(
                new EndTxnRequestData()
                        .setTransactionalId("writer")
                        .setProducerId(producer.producerId())
                        .setProducerEpoch(producer.producerEpoch())
                        .setCommitted(true),
                5);
        fixture.simulation.runForMs(1_000);

        assertThat(new OffsetClient(fixture, "billing", "events", eventsId).fetchOffsets(0))
                .containsExactly(FIRST_OFFSET + 2);
    }

    private Uuid createConsumedTopic(String name) {
        Uuid topicId = fixture.createTopic(name, 1);
        for (int index = 0; index < 600; index++) {
            new OffsetClient(fixture, "group-" + index, name, topicId).commitOffset(3, 0);
        }
        return topicId;
    }

    private void commitOneWrite() {
        long committedOffset = fixture.log.committedOffset;
        fixture.leader.commitsSuspended = false;
        fixture.simulation.runUntil(() -> fixture.log.committedOffset > committedOffset, 1_000);
        fixture.leader.commitsSuspended = true;
        fixture.simulation.runForMs(20);
    }

    /** A write holds eight batches, and two more stay queued. */
    private void fillTwoWrites(OffsetClient client) {
        for (int index = 0; index < 18 * MAX_BATCH_BYTES / METADATA_BYTES; index++) {
            OffsetCommitRequestData commit = client.createCommit(index, 0);
            commit.topics().getFirst().partitions().getFirst().setCommittedMetadata("x".repeat(METADATA_BYTES));
            var _ = client.sendCommit(commit, 9);
        }
        fixture.simulation.runForMs(20);
    }

    private CompletableFuture<ApiMessage> sendCommit(InitProducerIdResponseData producer, long offset) {
        var partition = new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition().setCommittedOffset(offset);
        return fixture.sendTransactionRequest(
                new TxnOffsetCommitRequestData()
                        .setTransactionalId("writer")
                        .setProducerId(producer.producerId())
                        .setProducerEpoch(producer.producerEpoch())
                        .setGroupId("billing")
                        .setTopics(List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                                .setName("events")
                                .setPartitions(List.of(partition)))),
                5);
    }
}
