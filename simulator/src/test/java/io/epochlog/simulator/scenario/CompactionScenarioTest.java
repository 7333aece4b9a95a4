package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.simulator.client.ConsumerActor;
import io.epochlog.simulator.client.PositionValidation;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When a cluster compacts, and what replicas that missed it hold afterwards. */
final class CompactionScenarioTest extends CompactionTestBase {
    @Test
    void refusesRecordWithoutKeyExceptInRetry() {
        startCluster(Map.of("cleanup.policy", "delete"));
        MemoryRecords keyless = KafkaTestClient.createBatch(2, 0, 1);
        assertThat(scenario.connectClient(A).produceBatch(0, keyless)).isEqualTo("offset=0");
        scenario.callController(
                A,
                new ControllerRequest.AlterTopicSettings(
                        Scenario.TOPIC_ID, Map.of("cleanup.policy", "delete, compact"), List.of(), false));
        assertThat(scenario.connectClient(A).produceBatch(0, keyless)).isEqualTo("offset=0");
        assertThat(scenario.connectClient(A).produceBatch(0, KafkaTestClient.createBatch(2, 1, 1)))
                .isEqualTo("INVALID_RECORD");
    }

    @ParameterizedTest
    @CsvSource({"compact,0", "'compact,delete',1"})
    void retentionNeedsDeletePolicy(String policy, long expectedLogStartOffset) {
        startCluster(Map.of("cleanup.policy", policy, "retention.ms", "1"));
        commitRecords(A, "a=1");
        scenario.runForMs(3_000);
        assertThat(scenario.getLog(A).getLogStartOffset()).isEqualTo(expectedLogStartOffset);
    }

    /** kafka-go panics on consecutive ones. The log keeps them for their producer's retries. */
    @Test
    void consumerGetsOnlyLastOfConsecutiveBatchesWithoutRecords() {
        startCluster(WITHOUT_DELAYS);
        commitRecords(A, "a=1", "b=1", "b=2", "b=3", "b=4", "c=1", "c=2", "d=1");
        awaitRecords("a=1", "b=4", "c=2", "d=1");
        assertThat(scenario.readBatches(A)).hasSize(8);

        KafkaTestClient consumer = scenario.connectClient(A);
        consumer.sendFetch(0, -1, -1);

        assertThat(((MemoryRecords) consumer.receiveFetchResults().getFirst().records()).batches())
                .allMatch(RecordBatch::isValid)
                .extracting(RecordBatch::baseOffset)
                .containsExactly(0L, 3L, 4L, 5L, 6L, 7L);
    }

    /** kafka-go returns to offset 1 after a response that has only whole batches, and no record. */
    @Test
    void responseWithoutRecordsEndsWithTruncatedBatchForKafkaGo() {
        // A rebuild copies one large batch at a time.
        ReplicationSettings replication = new ReplicationSettings(8_000_000, 1_000, 1_000, 1_000, 1_000, 8, 1_000, 64);
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        startCluster(
                WITHOUT_DELAYS,
                new NodeSettings(base.storage(), replication, base.kafkaApi(), base.controller(), base.raft()));
        String largeRecord = "a=" + "1".repeat(20_000);
        commitRecords(A, "b=1", "c=1");
        commitRecords(A, Collections.nCopies(20, largeRecord).toArray(String[]::new));
        awaitRecords("b=1", "c=1", largeRecord);
        scenario.getNode(B).losePower();
        scenario.getNode(B).getDisk().wipe();
        scenario.getNode(C).kill();
        scenario.cluster.startNode(B);
        scenario.waitUntil(() -> scenario.cluster.findBroker(B) != null
                && scenario.cluster.findBroker(B).findLog(Scenario.PARTITION_ID) != null
                && scenario.getLog(B).getLogEndOffset() > 2);
        scenario.partitionNode(B, List.of(A));
        scenario.forceElection(2, B, A, C);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.recoverBrokers(A, C);
        assertThat(readRecords(B)).containsExactly("b=1", "c=1");
        FetchRequestData fetch = new FetchRequestData()
                .setTopics(List.of(new FetchRequestData.FetchTopic()
                        .setTopic(Scenario.TOPIC_NAME)
                        .setPartitions(List.of(new FetchRequestData.FetchPartition()
                                .setFetchOffset(2)
                                .setPartitionMaxBytes(1 << 20)))));

        var response = (FetchResponseData) scenario.connectClient(B).callApi(fetch, 10);

        var records = (MemoryRecords)
                response.responses().getFirst().partitions().getFirst().records();
        assertThat(records.batches()).extracting(RecordBatch::countOrNull).containsExactly(0);
        assertThat(records.sizeInBytes()).isEqualTo(2 * records.validBytes());
    }

    @Test
    void waitsForDirtyRatio() {
        // Only the last batch is spared.
        startCluster(Map.of("segment.bytes", "14"));
        commitRecords(A, "a=1", "b=1", "c=1", "x=1");
        scenario.runForMs(65_000);
        commitRecords(A, "a=2", "d=1");
        scenario.runForMs(65_000);
        assertThat(readRecords(A)).containsExactly("a=1", "b=1", "c=1", "x=1", "a=2", "d=1");
        commitRecords(A, "e=1", "f=1");
        awaitRecords("b=1", "c=1", "x=1", "a=2", "d=1", "e=1", "f=1");
    }

    @Test
    void defaultSettingsSpareRecentRecords() {
        startCluster(Map.of());
        commitRecords(A, "a=1", "a=2", "b=1");
        scenario.runForMs(65_000);
        awaitRecords("a=1", "a=2", "b=1");
    }

    @Test
    void activeSegmentEndsOnlyAtAnAppend() {
        startCluster(Map.of("segment.ms", "10000"));
        commitRecords(A, "a=1", "a=2");
        scenario.runForMs(65_000);
        awaitRecords("a=1", "a=2");
        commitRecords(A, "a=3");
        awaitRecords("a=2", "a=3");
    }

    @Test
    void maximumLagEndsTheActiveSegmentOfAnIdlePartition() {
        startCluster(Map.of("max.compaction.lag.ms", "10000"));
        commitRecords(A, "a=1", "a=2");
        scenario.runForMs(9_000);
        commitRecords(A, "a=3");
        scenario.runForMs(4_000);
        assertThat(readRecords(A)).containsExactly("a=2", "a=3");
        awaitRecords("a=3");
    }

    @Test
    void continuousWritesCauseOneSmallPassAMinute() {
        startCluster(Map.of("segment.ms", "1000", "min.cleanable.dirty.ratio", "0"));
        for (int second = 0; second < 240; second += 2) {
            commitRecords(A, "a=" + second);
            scenario.runForMs(2_000);
        }
        assertThat(scenario.getNode(A).getMetrics().getCount("storage_compaction_passes_total"))
                .isBetween(1L, 3L);
    }

    /** R17. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeToCompactionIsReversibleAcrossLeaderChange(boolean changesDefault) {
        scenario = new ClusterScenario(
                3,
                List.of(List.of(A, B, C)),
                NodeSettings.FIXED_LEADERS,
                Map.of("max.compaction.lag.ms", "1", "undelete.retention.ms", "20000"));
        commitRecords(A, "a=1", "a=2");
        scenario.runForMs(2_000);
        assertThat(scenario.callController(
                        A,
                        changesDefault
                                ? new ControllerRequest.AlterClusterSettings(
                                        Map.of("log.cleanup.policy", "compact"), List.of(), false)
                                : new ControllerRequest.AlterTopicSettings(
                                        Scenario.TOPIC_ID, Map.of("cleanup.policy", "compact"), List.of(), false)))
                .isInstanceOf(ControllerReply.Success.class);
        long changeMs = scenario.simulation.getNowMs();
        scenario.getNode(A).kill();
        scenario.recoverBrokers(A);

        scenario.runForMs(changeMs + 19_500 - scenario.simulation.getNowMs());
        assertThat(List.of(A, B, C)).extracting(this::readRecords).containsOnly(List.of("a=1", "a=2"));
        awaitRecords("a=2");
    }

    @Test
    void waitsForMinimumLag() {
        startCluster(Map.of("min.compaction.lag.ms", "6000", "max.compaction.lag.ms", "6000"));
        commitRecords(A, "a=1", "a=2");
        scenario.runForMs(5_900);
        assertThat(readRecords(A)).containsExactly("a=1", "a=2");
        awaitRecords("a=2");
    }

    /** R17. */
    @Test
    void keepsRecordsWhileTopicIsHidden() {
        startCluster(Map.of(
                "min.compaction.lag.ms", "6000", "max.compaction.lag.ms", "6000", "undelete.retention.ms", "30000"));
        commitRecords(A, "a=1", "a=2");
        String name = scenario.getImage().findTopic(Scenario.TOPIC_ID).name();
        scenario.callController(A, new ControllerRequest.DeleteTopic(Scenario.TOPIC_ID));
        scenario.runForMs(20_000);
        assertThat(List.of(A, B, C)).extracting(this::readRecords).containsOnly(List.of("a=1", "a=2"));

        scenario.callController(A, new ControllerRequest.UndeleteTopic(Scenario.TOPIC_ID, name, new UUID(1, 1)));
        scenario.runForMs(29_000);
        assertThat(List.of(A, B, C)).extracting(this::readRecords).containsOnly(List.of("a=1", "a=2"));
        awaitRecords("a=2");
    }

    /** T21. */
    @Test
    void tombstoneOutlivesLastCopyOfItsRecordAcrossLeaderChange() {
        startCluster(Map.of("max.compaction.lag.ms", "1", "delete.retention.ms", "15000"));
        commitRecords(A, "a=1");
        scenario.getNode(C).kill();
        scenario.runForMs(1_000);
        commitRecords(A, "a", "b=1");
        scenario.runForMs(20_000);
        scenario.recoverBrokers(C);
        scenario.runForMs(12_000);
        assertThat(List.of(A, B, C)).extracting(this::readRecords).containsOnly(List.of("a", "b=1"));
        scenario.getNode(A).kill();
        scenario.recoverBrokers(A);
        awaitRecords("b=1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldDiskDoesNotRestoreDeletedKey(boolean losesManifest) {
        startCluster(WITHOUT_DELAYS);
        commitRecords(A, "a=1");
        // Recycles the first WAL file, so that only a segment holds the key.
        commitRecords(A, Collections.nCopies(30, "b=1").toArray(String[]::new));
        awaitRecords("a=1", "b=1");
        SimulatedDisk disk = scenario.getNode(C).getDisk();
        SimulatedDisk.Snapshot snapshot = disk.captureSnapshot();
        commitRecords(A, "a", "b=1");
        awaitRecords("b=1");
        scenario.getNode(C).losePower();
        disk.restoreSnapshot(snapshot);
        if (losesManifest) {
            disk.listFiles("manifest.").forEach(disk::deleteTree);
        }
        scenario.recoverBrokers(C);
        awaitRecords("b=1");
        assertThat(scenario.cluster.getCount("compaction_rebuilds_total")).isEqualTo(losesManifest ? 0 : 1);
    }

    /** R2: with B dead, the recorded ISR keeps C, and an election must not take its emptied log for a complete one. */
    @Test
    void recordedMemberReportsItsLogAsLostBeforeItRebuilds() {
        startCluster(WITHOUT_DELAYS);
        commitRecords(A, "a=1", "b=1");
        awaitRecords("a=1", "b=1");
        SimulatedDisk.Snapshot snapshot = scenario.getNode(C).getDisk().captureSnapshot();
        commitRecords(A, "a", "b=2");
        awaitRecords("b=2");
        scenario.getNode(B).losePower();
        scenario.waitUntil(() -> findIsrMember(B) == null);
        scenario.getNode(C).losePower();
        scenario.getNode(C).getDisk().restoreBlockSnapshot(snapshot);
        BrokerIncarnation member = getIncarnation(C);
        scenario.startBrokers(C);
        scenario.waitUntil(() -> !getIncarnation(C).equals(member));
        BrokerIncarnation restarted = getIncarnation(C);

        scenario.waitUntil(() -> scenario.cluster.getCount("compaction_rebuilds_total") == 1);

        assertThat(findIsrMember(C)).isEqualTo(member);
        assertThat(getIncarnation(C)).isNotEqualTo(restarted);
        scenario.getNode(A).losePower();
        scenario.startBrokers(B);
        scenario.runForMs(10_000);
        scenario.recoverBrokers(A);
        awaitRecords("b=2");
    }

    /** The consumer passes offset 1, which only the former leader has compacted, and stops before the records that the election removes. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void consumerIsToldOfRecordThatForcedElectionMakesCurrentAgain() {
        String epochEnd = Scenario.runSetUp(() -> {
            startCluster(WITHOUT_DELAYS);
            commitRecords(A, "b=1", "a=1", "c=1");
            int consumerEpoch = scenario.getState().epoch();
            scenario.getNode(C).kill();
            scenario.runForMs(1_000);
            commitRecords(A, Collections.nCopies(8, "a=2").toArray(String[]::new));
            scenario.runForMs(4_000);
            assertThat(readRecords(A)).containsExactly("b=1", "c=1", "a=2");
            scenario.forceElection(2, C, A, B);
            scenario.recoverBrokers(A, B);
            assertThat(readRecords(C)).containsExactly("b=1", "a=1", "c=1");
            return scenario.connectClient(C).findEpochEnd(consumerEpoch);
        });

        assertThat(epochEnd).matches(".*:[01]");
    }

    /** The consumer never receives offset 1, but its log agrees with the forced leader's up to offset 2. */
    @Test
    void consumerDivergesAfterCompactedRecord() {
        startCluster(WITHOUT_DELAYS);
        // It exceeds the consumer's fetch size, so the next fetch starts at the filler and omits it.
        String largeRecord = "b=" + "1".repeat(20_000);
        commitRecords(A, largeRecord, "a=1");
        scenario.getNode(C).kill();
        scenario.runForMs(1_000);
        commitRecords(A, Collections.nCopies(8, "a=2").toArray(String[]::new));
        scenario.runForMs(4_000);
        assertThat(readRecords(A)).containsExactly(largeRecord, "a=2");
        ConsumerActor consumer = new ConsumerActor(
                scenario.cluster,
                Objects.requireNonNull(scenario.getImage().findTopic(Scenario.TOPIC_ID)),
                Scenario.PARTITION_ID,
                scenario.checker.getCommittedLog(Scenario.PARTITION_ID),
                PositionValidation.IN_FETCH);
        scenario.waitUntil(consumer::isDone);
        scenario.forceElection(2, C, A, B);
        scenario.recoverBrokers(A, B);
        scenario.runForMs(4_000);
        assertThat(consumer.getDivergenceCount()).isEqualTo(1);
    }
}
