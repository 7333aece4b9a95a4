package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.TieredScenario.DROPS;
import static io.epochlog.simulator.scenario.TieredScenario.UPLOADS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Uploads, drops and reads of a healthy cluster. */
final class TieredStorageTest {
    @Test
    void uploadsKeepLocalCopiesWithoutLocalRetention() {
        TieredScenario tiered = new TieredScenario(UPLOADS);
        tiered.produceBatches(100);
        tiered.awaitCompleteBucket();

        assertThat(tiered.getPointer().endOffset()).isEqualTo(1_000);
        assertThat(tiered.listKeys(".root")).hasSize(1);
        assertThat(List.of(A, B, C))
                .allMatch(brokerId -> tiered.scenario.getLog(brokerId).getLogStartOffset() == 0);
        assertThat(tiered.connectLeader().listOffset(ListOffsetsRequest.LATEST_TIERED_TIMESTAMP))
                .isEqualTo("offset=999");
    }

    @Test
    void consumerReadsBothTiersUnderEachLeader() {
        TieredScenario tiered = new TieredScenario(DROPS);
        tiered.produceBatches(200);
        tiered.awaitDrops(A, B, C);
        tiered.alterSettings(Map.of("local.retention.bytes", "-1"));
        tiered.produceBatches(5);

        assertThat(tiered.listKeys(".page2")).isNotEmpty();
        assertThat(tiered.connectLeader().listOffset(ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP))
                .isEqualTo("offset=2000");
        tiered.assertRecordsAreReadable(0);
        tiered.scenario.getNode(A).kill();
        tiered.scenario.awaitLeader(2, B);
        tiered.scenario.waitUntil(() -> tiered.scenario.isEpochCommitted(B, Scenario.PARTITION_ID));
        tiered.assertRecordsAreReadable(0);
    }

    @Test
    void timestampSearchFindsFirstRecordOfBothTiers() {
        long[] timestamps = new SplittableRandom(1).longs(700, 0, 300).toArray();
        IntToLongFunction timestampAt = offset -> offset / 2 + timestamps[offset];
        TieredScenario tiered = new TieredScenario(DROPS);
        tiered.produceBatches(60, timestampAt);
        tiered.awaitDrops(A);
        tiered.alterSettings(Map.of("local.retention.bytes", "-1"));
        tiered.produceBatches(10, timestampAt);
        tiered.scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 33);
        assertThat(tiered.connectLeader().deleteRecords(33)).isEqualTo("logStartOffset=33");

        KafkaTestClient client = tiered.connectLeader();
        for (long timestampMs = 0; timestampMs < 660; timestampMs += 3) {
            long minMs = timestampMs;
            int expectedOffset = IntStream.range(33, 700)
                    .filter(offset -> timestampAt.applyAsLong(offset) >= minMs)
                    .findFirst()
                    .orElse(-1);
            assertThat(client.listOffset(timestampMs))
                    .as("timestampMs=%d", timestampMs)
                    .isEqualTo("offset=" + expectedOffset);
        }
    }

    @Test
    void largestTimestampIsFoundInBucket() {
        TieredScenario tiered = new TieredScenario(DROPS);
        tiered.produceBatches(40, offset -> offset == 5 ? 9_000 : (offset % 100 == 77 ? 5_000 : offset));
        tiered.awaitDrops(A);
        tiered.alterSettings(Map.of("local.retention.bytes", "-1"));
        tiered.produceBatches(1, _ -> 5_000);
        assertThat(tiered.connectLeader().listOffset(ListOffsetsRequest.MAX_TIMESTAMP))
                .isEqualTo("offset=5");

        tiered.scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 6);
        tiered.connectLeader().deleteRecords(6);
        assertThat(tiered.connectLeader().listOffset(ListOffsetsRequest.MAX_TIMESTAMP))
                .isEqualTo("offset=77");
    }

    @Test
    void retryOfDroppedBatchGetsItsOriginalOffset() {
        TieredScenario tiered = new TieredScenario(DROPS);
        tiered.produceBatches(100);
        tiered.awaitDrops(A, B, C);
        tiered.scenario.runForMs(3_000);

        assertThat(tiered.connectLeader().produceBatch(0, TieredScenario.createBatch(960, sequence -> sequence)))
                .isEqualTo("offset=960");
        assertThat(tiered.scenario.getLog(A).getLogEndOffset()).isEqualTo(1_000);
    }

    @Test
    void retryThatIsOlderThanTheDigestsIsFoundInTheBucket() {
        TieredScenario tiered = new TieredScenario(DROPS);
        tiered.produceBatches(100);
        tiered.awaitDrops(A, B, C);
        tiered.scenario.getNode(A).kill();
        tiered.scenario.recoverBrokers(A);
        tiered.scenario.runForMs(3_000);

        tiered.bucket.setStopped(true);
        assertThat(tiered.connectLeader().produceBatch(0, TieredScenario.createBatch(100, sequence -> sequence)))
                .isEqualTo("NOT_ENOUGH_REPLICAS");
        tiered.bucket.setStopped(false);
        tiered.scenario.runForMs(1_000);
        assertThat(tiered.connectLeader().produceBatch(0, TieredScenario.createBatch(100, sequence -> sequence)))
                .isEqualTo("offset=100");
        assertThat(tiered.connectLeader().produceBatch(0, TieredScenario.createBatch(105, sequence -> sequence)))
                .isEqualTo("INVALID_RECORD");
        assertThat(tiered.scenario.getLog(A).getLogEndOffset()).isEqualTo(1_000);
    }

    @Test
    void retryWithNewTimestampsThatIsOlderThanTheDigestsGetsItsOriginalOffset() {
        TieredScenario tiered = new TieredScenario(DROPS);
        tiered.produceBatches(100);
        tiered.awaitDrops(A, B, C);
        tiered.scenario.runForMs(3_000);

        MemoryRecords retry = TieredScenario.createBatch(100, sequence -> sequence + 5_000);
        assertThat(tiered.connectLeader().produceBatch(0, retry)).isEqualTo("INVALID_RECORD");
        KafkaTestClient client = tiered.connectLeader();
        client.sendSoftwareName("sarama");
        assertThat(client.produceBatch(0, retry)).isEqualTo("offset=100");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void retryWithNewTimestampsGetsItsOriginalOffsetFromOver64BlocksBelowTheLocalStart() {
        String result = Scenario.runSetUp(() -> {
            TieredScenario tiered = new TieredScenario(DROPS);
            tiered.produceBatches(20);
            for (int blockIndex = 0; blockIndex < 70; blockIndex++) {
                tiered.produceBatches(1);
                tiered.awaitDrops(A);
            }
            tiered.awaitDrops(A, B, C);
            tiered.scenario.runForMs(3_000);
            KafkaTestClient retryingClient = tiered.connectLeader();
            retryingClient.sendSoftwareName("sarama");
            assertThat(retryingClient.produceBatch(0, TieredScenario.createBatch(100, sequence -> sequence)))
                    .isEqualTo("offset=100");
            return retryingClient.produceBatch(0, TieredScenario.createBatch(100, sequence -> sequence + 5_000));
        });

        assertThat(result).isEqualTo("offset=100");
    }

    @Test
    void consumersWhoseIndexPagesExceedTheCacheAllGetRecords() {
        TieredScenario tiered = new TieredScenario(DROPS);
        tiered.produceBatches(600);
        tiered.awaitDrops(A);
        List<KafkaTestClient> clients =
                Stream.generate(tiered::connectLeader).limit(30).toList();

        List<String> results = List.of();
        for (int round = 0; round < 10; round++) {
            for (int index = 0; index < clients.size(); index++) {
                clients.get(index).sendFetch(200L * index, -1, -1);
            }
            results = clients.stream().map(KafkaTestClient::receiveFetchResult).toList();
        }
        assertThat(results).allMatch(result -> result.matches("offsets=\\[\\d.*"));
    }

    @Test
    void recordsInBucketExpireByAgeAndTheirObjectsAreDeleted() {
        TieredScenario tiered = new TieredScenario(
                Map.of("remote.storage.enable", "true", "local.retention.ms", "0", "retention.ms", "10000"));
        tiered.produceBatches(60);
        tiered.scenario.runForMs(6_000);
        tiered.produceBatches(30);
        tiered.awaitDrops(A);
        tiered.assertRecordsAreReadable(0);

        tiered.scenario.waitUntil(() -> tiered.getPointer().startOffset() == 600);
        assertThat(tiered.connectLeader().fetchRecords(599, -1)).isEqualTo("OFFSET_OUT_OF_RANGE");
        tiered.assertRecordsAreReadable(600);
        tiered.scenario.waitUntil(() -> tiered.listKeys(".data").isEmpty());
    }

    @Test
    void sizeLimitCountsBothTiersOnce() {
        TieredScenario tiered = new TieredScenario(DROPS);
        tiered.produceBatches(100);
        tiered.awaitDrops(A);
        int batchBytes = TieredScenario.createBatch(0, sequence -> sequence).sizeInBytes();
        tiered.alterSettings(Map.of("retention.bytes", String.valueOf(40 * batchBytes)));

        tiered.scenario.waitUntil(() -> tiered.getPointer().startOffset() > 0);
        assertThat(tiered.getPointer().startOffset()).isBetween(500L, 600L);
    }

    @Test
    void emptiedBrokerCopiesOnlyLocalTail() {
        TieredScenario tiered = new TieredScenario(DROPS);
        tiered.produceBatches(100);
        tiered.awaitDrops(A);
        tiered.alterSettings(Map.of("local.retention.bytes", "-1"));
        tiered.produceBatches(5);
        tiered.bucket.setStopped(true);
        tiered.scenario.getNode(C).losePower();
        tiered.scenario.getNode(C).getDisk().wipe();
        tiered.scenario.recoverBrokers(C);

        assertThat(tiered.scenario.getLog(C).getLogStartOffset()).isEqualTo(1_000);
        assertThat(tiered.scenario.readBatches(C)).hasSize(5);
        tiered.bucket.setStopped(false);
        List.of(A, B)
                .forEach(brokerId ->
                        tiered.scenario.callController(A, new ControllerRequest.SetDraining(brokerId, true)));
        tiered.scenario.awaitLeader(2, C);
        tiered.scenario.waitUntil(tiered.scenario.cluster::isHealthy);
        tiered.assertRecordsAreReadable(0);
    }

    /** R17. */
    @Test
    void hiddenRecordsAndTopicsStayInBucket() {
        TieredScenario tiered = new TieredScenario(DROPS);
        tiered.alterSettings(Map.of("undelete.retention.ms", "86400000"));
        tiered.produceBatches(30);
        tiered.awaitDrops(A, B, C);
        tiered.scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 200);
        tiered.connectLeader().deleteRecords(200);
        assertThat(tiered.connectLeader().fetchRecords(0, -1)).isEqualTo("OFFSET_OUT_OF_RANGE");
        assertThat(tiered.connectLeader().listOffset(0)).isEqualTo("offset=200");
        tiered.scenario.callController(A, new ControllerRequest.DeleteTopic(Scenario.TOPIC_ID));
        tiered.scenario.runForMs(60_000);

        tiered.scenario.callController(
                A, new ControllerRequest.UndeleteTopic(Scenario.TOPIC_ID, Scenario.TOPIC_NAME, new UUID(9, 9)));
        tiered.scenario.callController(A, new ControllerRequest.UndeleteRecords(Map.of(Scenario.PARTITION_ID, 200L)));

        tiered.assertRecordsAreReadable(0);
    }

    @Test
    void finalDeletionOfTopicEmptiesBucket() {
        TieredScenario tiered = new TieredScenario(DROPS);
        tiered.produceBatches(30);
        tiered.awaitDrops(A);
        String foreignKey = tiered.scenario.getImage().getClusterId() + "/" + new UUID(0, 9) + "/0/unknown-topic";
        tiered.bucket.getObjects().put(foreignKey, ByteBuffer.allocate(1));
        tiered.scenario.checker.getBucketChecker().setSuspended(true);
        tiered.scenario.callController(A, new ControllerRequest.DeleteTopic(Scenario.TOPIC_ID));

        tiered.scenario.waitUntil(() -> tiered.listKeys("").size() == 1);
        assertThat(tiered.listKeys("")).containsExactly(foreignKey);
        assertThat(tiered.scenario.getImage().getRemote().pointers()).isEmpty();
    }

    @Test
    void controllerRefusesInvalidSettings() {
        TieredScenario tiered = new TieredScenario(Map.of("remote.storage.enable", "false"));
        assertThat(tiered.requestSettings(Map.of("local.retention.ms", "1000")))
                .contains("local.retention.ms requires remote.storage.enable");
        assertThat(tiered.requestSettings(Map.of("remote.storage.enable", "true", "cleanup.policy", "compact")))
                .contains("compacted");
        tiered.alterSettings(Map.of("cleanup.policy", "compact"));
        tiered.alterSettings(Map.of("cleanup.policy", "delete"));
        assertThat(tiered.requestSettings(UPLOADS)).contains("is or was compacted");

        TieredScenario enabled = new TieredScenario(UPLOADS);
        assertThat(enabled.requestSettings(Map.of("remote.storage.enable", "false")))
                .contains("cannot be turned off");
        assertThat(enabled.requestSettings(Map.of("cleanup.policy", "compact,delete")))
                .contains("compacted");

        assertThat(new ClusterScenario()
                        .callController(
                                A,
                                new ControllerRequest.AlterTopicSettings(Scenario.TOPIC_ID, UPLOADS, List.of(), false)))
                .asString()
                .contains("set object.store.bucket");
    }

    @Test
    void remoteStorageIsRefusedUntilBucketIsCompatible() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.cluster.addObjectStore();
        TieredScenario tiered = new TieredScenario(scenario);
        tiered.bucket.setIncompatibility("it has versioning");
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.recoverBrokers(A, B, C);
        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.runForMs(5_000);

        assertThat(tiered.requestSettings(UPLOADS)).contains("no broker has reached one that passes its check");

        tiered.bucket.clearIncompatibility();
        scenario.runForMs(30_000);

        assertThat(scenario.getImage().getRemote().bucketName()).isNotEmpty();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void remoteStorageIsRefusedAfterRegisteredBucketGetsVersioning() {
        TieredScenario tiered = Scenario.runSetUp(() -> {
            ClusterScenario scenario = new ClusterScenario();
            scenario.cluster.addObjectStore();
            TieredScenario registered = new TieredScenario(scenario);
            List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).kill());
            scenario.recoverBrokers(A, B, C);
            scenario.waitUntil(
                    () -> !scenario.getImage().getRemote().bucketName().isEmpty());
            registered.bucket.setIncompatibility("it has versioning");
            List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).kill());
            scenario.recoverBrokers(A, B, C);
            scenario.waitUntil(scenario.cluster::isHealthy);
            scenario.runForMs(5_000);
            return registered;
        });

        assertThat(tiered.requestSettings(UPLOADS)).contains("passes its check");
    }
}
