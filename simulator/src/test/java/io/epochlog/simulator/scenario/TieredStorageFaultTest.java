package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static io.epochlog.simulator.scenario.TieredScenario.DROPS;
import static io.epochlog.simulator.scenario.TieredScenario.UPLOADS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.client.TransactionRequests;
import io.epochlog.simulator.cluster.NodeSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bucket that is stopped or loses objects, and elections and recoveries that lose what it holds. */
final class TieredStorageFaultTest {
    /** The commit has either a deposed leader's epoch, or a parent that was replaced. Its pointer lacks dropped records. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedCommitDoesNotReplacePointer(boolean deposed) {
        TieredScenario tiered = new TieredScenario(DROPS);
        ClusterScenario scenario = tiered.scenario;
        tiered.produceBatches(20);
        tiered.awaitDrops(A, B, C);
        RemotePointer earlierPointer = tiered.getPointer();
        int earlierEpoch = scenario.getState().epoch();
        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
        tiered.produceBatches(20);
        tiered.awaitDrops(B, C);

        ControllerReply reply = scenario.callController(
                B,
                new ControllerRequest.CommitRemotePointer(
                        PARTITION_ID,
                        deposed ? earlierEpoch : scenario.getState().epoch(),
                        (deposed ? tiered.getPointer() : earlierPointer).attemptId(),
                        earlierPointer));

        tiered.assertRecordsAreReadable(0);
        assertThat(reply).asString().contains("STALE_EPOCH");
    }

    @Test
    void stoppedBucketDelaysOnlyUploadsAndRemoteReads() {
        TieredScenario tiered = new TieredScenario(DROPS);
        ClusterScenario scenario = tiered.scenario;
        tiered.produceBatches(20);
        tiered.awaitDrops(A, B, C);
        tiered.bucket.setStopped(true);
        tiered.produceBatches(50);
        scenario.runForMs(30_000);

        assertThat(scenario.getNode(A).getMetrics().readGauge("tiering_upload_age_seconds"))
                .isBetween(29L, 32L);
        assertThat(tiered.listProblems()).anyMatch(problem -> problem.matches("cannot upload partition=.* timed out"));
        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
        tiered.produceBatches(1);
        assertThat(tiered.connectLeader().fetchRecords(200, -1)).startsWith("offsets=[200,");
        assertThat(fetchUntilResult(tiered, 0)).isEqualTo("KAFKA_STORAGE_ERROR");
        assertThat(tiered.connectLeader().listOffset(100)).isEqualTo("OFFSET_NOT_AVAILABLE");

        tiered.bucket.setStopped(false);
        tiered.awaitDrops(B, C);
        tiered.assertRecordsAreReadable(0);
        assertThat(scenario.getNode(B).getMetrics().readGauge("tiering_upload_age_seconds"))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void missingOrDamagedObjectGivesRetriableError(boolean missing) {
        TieredScenario tiered = new TieredScenario(DROPS);
        tiered.produceBatches(30);
        tiered.awaitDrops(A);
        tiered.awaitCompleteBucket();
        tiered.scenario.checker.getBucketChecker().setSuspended(true);
        String key = tiered.listKeys(".data").getFirst();
        ByteBuffer original = tiered.bucket.getObjects().remove(key);
        if (!missing) {
            tiered.bucket
                    .getObjects()
                    .put(
                            key,
                            ByteBuffer.allocate(original.limit())
                                    .put(0, original, 0, original.limit())
                                    .putLong(0, 10));
        }
        assertThat(fetchUntilResult(tiered, 0)).isEqualTo("KAFKA_STORAGE_ERROR");

        tiered.bucket.getObjects().put(key, original);
        tiered.assertRecordsAreReadable(0);
    }

    @Test
    void lostObjectIsUploadedAgainBeforeItsLocalCopyIsDropped() {
        TieredScenario tiered =
                new TieredScenario(Map.of("remote.storage.enable", "true", "local.retention.bytes", "1000000"));
        tiered.produceBatches(100);
        tiered.awaitCompleteBucket();
        tiered.scenario.checker.getBucketChecker().setSuspended(true);
        tiered.bucket.getObjects().remove(tiered.listKeys(".data").get(1));

        tiered.alterSettings(DROPS);
        tiered.awaitDrops(A, B, C);

        tiered.scenario.checker.getBucketChecker().setSuspended(false);
        assertThat(tiered.scenario.cluster.getCount("tiering_replaced_objects_total"))
                .isEqualTo(1);
        tiered.assertRecordsAreReadable(0);
        tiered.awaitCompleteBucket();
    }

    @Test
    void uploadedRecordsSurviveLossOfAllDisks() {
        TieredScenario tiered = new TieredScenario(DROPS);
        ClusterScenario scenario = tiered.scenario;
        tiered.produceBatches(50);
        tiered.awaitDrops(A);
        tiered.bucket.setStopped(true);
        tiered.produceBatches(1);
        int epoch = scenario.getState().epoch();
        for (int brokerId : List.of(A, B, C)) {
            scenario.getNode(brokerId).kill();
            scenario.getNode(brokerId).getDisk().wipe();
        }
        tiered.bucket.setStopped(false);
        scenario.startBrokers(A, B, C);
        scenario.waitUntil(() -> scenario.getLeaderId() == -1);
        scenario.callController(C, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, C));
        scenario.waitUntil(scenario.cluster::isHealthy);

        tiered.recordCount = 500;
        tiered.assertRecordsAreReadable(0);
        assertThat(tiered.connectLeader().fetchRecords(510, epoch))
                .isEqualTo("diverges at " + new LogPosition(epoch, 500));
        assertThat(tiered.connectLeader().produceBatch(0, TieredScenario.createBatch(490, sequence -> sequence)))
                .isEqualTo("offset=490");
    }

    @Test
    void forcedLeaderRestoresLargeProducerStateAndFollowersKeepTheirCopies() {
        TieredScenario tiered = new TieredScenario(UPLOADS);
        ClusterScenario scenario = tiered.scenario;
        scenario.partitionNode(C, List.of(A, B));
        KafkaTestClient client = tiered.connectLeader();
        for (int index = 0; index < 600; index++) {
            assertThat(client.produceBatch(0, KafkaTestClient.createBatch(1_000 + index, 0, 1)))
                    .isEqualTo("offset=" + index);
        }
        tiered.awaitCompleteBucket();
        assertThat(tiered.listKeys(".producers0")).hasSize(1);
        scenario.forceElection(2, C, A, B);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.recoverBrokers(A, B);

        tiered.recordCount = 600;
        tiered.assertRecordsAreReadable(0);
        for (int index : List.of(0, 300, 599)) {
            assertThat(tiered.connectLeader().produceBatch(0, KafkaTestClient.createBatch(1_000 + index, 0, 1)))
                    .isEqualTo("offset=" + index);
        }
        assertThat(scenario.readBatches(A)).hasSize(600);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void transactionWhoseMarkerWasRemovedKeepsItsUploadedOutcome(boolean committed) {
        assertUploadedOutcomeIsKept(committed, false);
    }

    /** In protocol version 1, the coordinator's answer concerns that next transaction. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void uploadedOutcomeIsKeptAfterNextTransactionHasBegun(boolean committed) {
        assertUploadedOutcomeIsKept(committed, true);
    }

    /** The pointer lists no commits, and the log no longer shows that the transaction has a record in it. */
    @Test
    void uploadedCommitIsKeptAfterFirstRecordWasDeleted() {
        Map<String, String> settings = new HashMap<>(UPLOADS);
        settings.put("undelete.retention.ms", "0");
        TransactionScenario producer =
                new TransactionScenario(1, NodeSettings.FIXED_LEADERS, List.of(3, 4, C), settings);
        TieredScenario tiered = new TieredScenario(producer.scenario);
        ClusterScenario scenario = tiered.scenario;
        producer.initProducer();
        producer.writeValue(0, "deleted");
        producer.writeValue(1, "charge");
        TransactionRequests firstRequests = producer.requests;
        producer.requests =
                TransactionRequests.createUninitialized("second", TransactionScenario.GROUP_ID, Scenario.TOPIC_NAME);
        producer.initProducer();
        producer.writeValue(0, "open");
        scenario.partitionNode(C, List.of(A, B));
        scenario.commitRecords(A, 1);
        producer.requests = firstRequests;
        producer.endTransaction(true);
        // The coordinator forgets the outcome.
        producer.initProducer();
        producer.writeGroupOffset(1);
        producer.endTransaction(false);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 1);
        scenario.connectClient(A).deleteRecords(1);
        scenario.waitUntil(() ->
                tiered.getPointer().startOffset() == 1 && tiered.getPointer().endOffset() == 2);
        scenario.forceElection(2, C, A, B);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.recoverBrokers(A, B);
        scenario.runForMs(3_000);

        producer.requests = firstRequests;
        var _ = producer.writeMarker(false);
        scenario.waitUntil(
                () -> scenario.getLog(C).getStableOffset() == scenario.getLog(C).getLogEndOffset());

        assertThat(producer.readCommitted(1)).containsExactly("charge");
    }

    private static void assertUploadedOutcomeIsKept(boolean committed, boolean beginsNextTransaction) {
        TransactionScenario producer =
                new TransactionScenario(1, NodeSettings.FIXED_LEADERS, List.of(3, 4, C), UPLOADS);
        TieredScenario tiered = new TieredScenario(producer.scenario);
        ClusterScenario scenario = tiered.scenario;
        producer.initProducer();
        producer.writeValue(0, "charge");
        // This transaction holds the stable offset, and so the uploads, below the first one's marker.
        TransactionRequests firstRequests = producer.requests;
        producer.requests =
                TransactionRequests.createUninitialized("second", TransactionScenario.GROUP_ID, Scenario.TOPIC_NAME);
        producer.initProducer();
        producer.writeValue(0, "open");
        scenario.partitionNode(C, List.of(A, B));
        scenario.commitRecords(A, 1);
        producer.requests = firstRequests;
        producer.endTransaction(committed);
        if (beginsNextTransaction) {
            producer.writeValue(1, "next");
        } else {
            // The coordinator forgets the outcome.
            producer.initProducer();
            producer.writeGroupOffset(1);
            producer.endTransaction(!committed);
        }
        scenario.waitUntil(() -> tiered.getPointer().endOffset() == 1);
        scenario.forceElection(2, C, A, B);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.recoverBrokers(A, B);
        scenario.waitUntil(
                () -> scenario.getLog(C).getStableOffset() == scenario.getLog(C).getLogEndOffset());

        List<String> expectedValues = committed ? List.of("charge") : List.of();
        assertThat(producer.readCommitted(0)).isEqualTo(expectedValues);
        tiered.alterSettings(DROPS);
        tiered.awaitDrops(C);
        assertThat(producer.readCommitted(0)).isEqualTo(expectedValues);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pointerThatRecoveryLostIsRestoredFromItsMarker(boolean forced) {
        TieredScenario tiered = new TieredScenario(
                new ClusterScenario(5, List.of(List.of(A, B, C)), NodeSettings.FIXED_LEADERS, DROPS));
        ClusterScenario scenario = tiered.scenario;
        tiered.produceBatches(10);
        tiered.awaitDrops(A, B, C);
        scenario.runForMs(1_000);
        // Only brokers without a later image survive with their copies of the metadata.
        List.of(3, 4).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        tiered.produceBatches(40);
        tiered.awaitDrops(A, B, C);
        tiered.awaitCompleteBucket();
        for (int brokerId : List.of(A, B, C)) {
            scenario.getNode(brokerId).losePower();
            if (forced) {
                scenario.getNode(brokerId).getDisk().wipe();
            }
        }
        scenario.cluster.restoreControllers(Map.of());
        List.of(3, 4).forEach(scenario.cluster::startNode);
        scenario.waitUntil(scenario.cluster.startRecovery(101, Set.of(A, B, C), 10_000)::isDone);
        scenario.cluster.endRecovery();
        scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0);
        assertThat(tiered.getPointer().endOffset()).isEqualTo(100);
        scenario.startBrokers(A, B, C);
        if (forced) {
            scenario.runForMs(3_000);
            scenario.callController(C, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, C));
        }
        scenario.waitUntil(
                () -> scenario.cluster.isHealthy() && tiered.getPointer().endOffset() == 500);

        tiered.assertRecordsAreReadable(0);
    }

    @Test
    void forcedLeaderContinuesWithoutUploadedRecordsThatAreLost() {
        TieredScenario tiered = new TieredScenario(UPLOADS);
        ClusterScenario scenario = tiered.scenario;
        scenario.partitionNode(C, List.of(A, B));
        tiered.produceBatches(10);
        tiered.awaitCompleteBucket();
        scenario.checker.getBucketChecker().setSuspended(true);
        tiered.bucket.getObjects().clear();
        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.waitUntil(() -> scenario.getLeaderId() == -1);
        scenario.callController(C, new ControllerRequest.ForceElection(PARTITION_ID, C));
        scenario.runForMs(3_000);
        assertThat(tiered.listProblems()).anyMatch(problem -> problem.contains("--ignore-uploads"));

        scenario.callController(C, new ControllerRequest.ForceElection(PARTITION_ID, C, true));

        scenario.awaitLeader(2, C);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.recoverBrokers(A, B);
        scenario.commitRecords(C, 1);
        scenario.waitUntil(() -> tiered.getPointer().endOffset() == scenario.getHighWatermark(C));
        assertThat(scenario.cluster.getCount("storage_quarantines_total")).isEqualTo(2);
    }

    @Test
    void followerThatMissedDropsQuarantinesNothingAfterLocalRetentionIsRemoved() {
        TieredScenario tiered = new TieredScenario(DROPS);
        ClusterScenario scenario = tiered.scenario;
        tiered.bucket.setStopped(true);
        tiered.produceBatches(10);
        scenario.getNode(C).kill();
        scenario.waitUntil(() -> scenario.listIsr().size() == 2);
        tiered.bucket.setStopped(false);
        tiered.produceBatches(10);
        tiered.awaitDrops(A, B);
        tiered.alterSettings(Map.of("local.retention.bytes", "-2"));

        scenario.recoverBrokers(C);

        assertThat(scenario.cluster.getCount("storage_quarantines_total")).isZero();
        tiered.assertRecordsAreReadable(0);
    }

    /** The forced leader never had these records, so it does not check their object. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followersKeepRecordsWhoseObjectForcedLeaderHasNotChecked(boolean losesFirstObject) {
        TieredScenario tiered =
                new TieredScenario(Map.of("remote.storage.enable", "true", "local.retention.bytes", "1000000"));
        ClusterScenario scenario = tiered.scenario;
        scenario.partitionNode(C, List.of(A, B));
        tiered.produceBatches(10);
        tiered.awaitCompleteBucket();
        tiered.produceBatches(10);
        tiered.awaitCompleteBucket();
        scenario.checker.getBucketChecker().setSuspended(true);
        List<String> keys = tiered.listKeys(".data");
        String lostKey = losesFirstObject ? keys.getFirst() : keys.getLast();
        long lostOffset = Long.parseLong(lostKey.replaceAll(".*/(\\d+)-[^/]*", "$1"));
        tiered.bucket.getObjects().remove(lostKey);
        scenario.forceElection(2, C, A, B);
        scenario.simulation.getNetwork().unblockAllLinks();

        scenario.recoverBrokers(A, B);
        scenario.runForMs(12_000);

        assertThat(lostOffset == 0).as("lostOffset=%d is 0", lostOffset).isEqualTo(losesFirstObject);
        assertThat(List.of(A, B)).allMatch(brokerId -> scenario.getLog(brokerId).getLogStartOffset() == lostOffset);
        scenario.getNode(C).kill();
        scenario.waitUntil(() -> scenario.getLeaderId() == A || scenario.getLeaderId() == B);
        tiered.alterSettings(DROPS);
        tiered.awaitDrops(A, B);
        tiered.assertRecordsAreReadable(0);
    }

    @Test
    void followerQuarantinesUncheckedRecordsThatSnapshotReplaces() throws IOException {
        TieredScenario tiered =
                new TieredScenario(Map.of("remote.storage.enable", "true", "local.retention.bytes", "1000000"));
        ClusterScenario scenario = tiered.scenario;
        scenario.partitionNode(C, List.of(A, B));
        tiered.produceBatches(10);
        tiered.awaitCompleteBucket();
        scenario.forceElection(2, C, A, B);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.startBrokers(A);
        scenario.waitUntil(
                () -> scenario.listIsr().contains(A) && scenario.getLog(A).getLogStartOffset() == tiered.recordCount);
        tiered.alterSettings(DROPS);
        scenario.commitRecords(C, 10);
        scenario.waitUntil(() -> scenario.getLog(C).getLogStartOffset() > tiered.recordCount);

        scenario.recoverBrokers(B);

        // With this name, `quarantine restore` would append records that consumers have read.
        assertThat(scenario.getNode(B).getDisk().listFiles("quarantine/"))
                .noneMatch(path -> path.contains("-replaced."));
        assertThat(scenario.listQuarantinedRanges(B))
                .hasSize(10)
                .first()
                .asString()
                .startsWith("[0,");
    }

    @Test
    void problemsNameLeaderThatWaitsForTheBucket() {
        TieredScenario tiered = new TieredScenario(DROPS);
        ClusterScenario scenario = tiered.scenario;
        tiered.produceBatches(10);
        tiered.awaitDrops(A, B, C);
        tiered.bucket.setStopped(true);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.cluster.restoreControllers(Map.of());
        List.of(A, B, C).forEach(scenario.cluster::startNode);
        scenario.runForMs(500);
        scenario.waitUntil(scenario.cluster.startRecovery(101, Set.of(), 10_000)::isDone);
        scenario.cluster.endRecovery();
        scenario.runForMs(5_000);

        assertThat(tiered.listProblems())
                .anyMatch(problem -> problem.matches(
                        "the leader of \\w+-0 waits for the bucket: LIST .* timed out\\. .* --ignore-uploads`"));
        tiered.bucket.setStopped(false);
        scenario.waitUntil(scenario.cluster::isHealthy);
        tiered.assertRecordsAreReadable(0);
        scenario.runForMs(2_000);
        assertThat(tiered.listProblems()).isEmpty();
    }

    /** Repeats a Fetch until it has records or an error. */
    private static String fetchUntilResult(TieredScenario tiered, long offset) {
        KafkaTestClient client = tiered.connectLeader();
        return Stream.generate(() -> client.fetchRecords(offset, -1))
                .limit(100)
                .filter(result -> !result.equals("offsets=[]"))
                .findFirst()
                .orElse("no result");
    }
}
