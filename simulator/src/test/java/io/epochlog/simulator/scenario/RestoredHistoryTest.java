package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.TieredScenario.DROPS;
import static io.epochlog.simulator.scenario.TieredScenario.UPLOADS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.restore.RestorableCluster;
import io.epochlog.simulator.restore.RestorableCluster.Backup;
import io.epochlog.simulator.restore.RestoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** S19: a restored cluster meets the uploads, epochs and producer IDs of the history that it has abandoned. */
final class RestoredHistoryTest {
    private static final long HOUR_MS = 3_600_000;

    private RestorableCluster restorable;
    private RestoreClient client;
    private final NavigableMap<Long, String> expectedValues = new TreeMap<>();

    enum AbandonedHistory {
        RESTORE,
        RESTORE_AND_RECOVERY,
        FORCED_ELECTION
    }

    @Test
    void secondRestoreRepeatsNoEpochOrProducerId() {
        startCluster(Map.of(), false);
        Backup backup = restorable.createBackup();
        List<Integer> epochs = new ArrayList<>();
        List<Long> producerIds = new ArrayList<>();

        for (int count = 0; count < 2; count++) {
            restoreBackup(backup);
            epochs.add(restorable.getState().epoch());
            producerIds.add(client.initProducer("billing", 2).getProducerId());
        }

        assertThat(epochs.getLast()).isGreaterThan(epochs.getFirst() + 10);
        assertThat(Math.abs(producerIds.getLast() - producerIds.getFirst())).isGreaterThan(20_000_000);
    }

    @Test
    void consumerWithoutEpochSkipsNoRecordOfRestoredCluster() {
        startCluster(Map.of(), false);
        produceRecords(10);
        Backup backup = restorable.createBackup();
        long position = client.produceRecords(10).lastKey() + 1;

        restoreBackup(backup);
        NavigableMap<Long, String> firstValues = client.produceRecords(20);
        assertThat(client.readRecords(position, false)).isEqualTo(firstValues);
        restoreBackup(backup);

        assertThat(client.produceRecords(20))
                .doesNotContainKeys(firstValues.keySet().toArray(Long[]::new));
    }

    /** The backup has no record that a consumer could skip. */
    @Test
    void eachRestoreOfOneBackupBeginsAboveThePreviousOne() {
        startCluster(Map.of(), false);
        Backup backup = restorable.createBackup();
        long position = 0;

        for (int count = 0; count < 6; count++) {
            restoreBackup(backup);
            NavigableMap<Long, String> values = client.produceRecords(2);
            assertThat(client.readRecords(position, false)).isEqualTo(values);
            position = values.lastKey() + 1;
        }
    }

    /** The second restore cannot know whether the first used the same backup, or an older one. */
    @Test
    void positionOfEarlierRestoreIsRefused() {
        startCluster(Map.of(), false);
        produceRecords(1);
        Backup backup = restorable.createBackup();
        restoreBackup(backup);

        for (int count = 0; count < 2; count++) {
            long position = client.produceRecords(2).lastKey() + 1;
            restoreBackup(backup);
            assertThat(client.produceRecords(2).firstKey()).isGreaterThan(position);
            assertThat(client.fetchOnce(position, -1).errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
        }
    }

    /** Tools subtract a record count from the latest offset. */
    @Test
    void positionShortlyBeforeTheEndOfRestoreGapIsServed() {
        startCluster(Map.of(), false);
        produceRecords(1);
        restoreBackup(restorable.createBackup());
        NavigableMap<Long, String> values = client.produceRecords(2);

        assertThat(client.readRecords(values.lastKey() - 100_000, false)).isEqualTo(values);
    }

    /** A consumer of an earlier restore can have this position, and would skip records of the backup. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void positionFarBeforeTheEndOfRestoreGapIsServed() {
        short errorCode = Scenario.runSetUp(() -> {
            startCluster(Map.of(), false);
            produceRecords(1);
            restoreBackup(restorable.createBackup());
            long position = client.produceRecords(1).lastKey() - 2_000_000;
            return client.fetchOnce(position, -1).errorCode();
        });

        assertThat(Errors.forCode(errorCode)).isEqualTo(Errors.NONE);
    }

    @Test
    void positionAfterGapsOfAbandonedHistoryIsRefusedInsteadOfReset() {
        startCluster(Map.of(), false);
        produceRecords(5);
        Backup backup = restorable.createBackup();
        restoreBackup(backup);
        restoreBackup(restorable.createBackup());
        long position = client.produceRecords(1).lastKey() + 1;
        int epoch = restorable.getState().epoch();

        restoreBackup(backup);
        long endOffset = client.produceRecords(1).lastKey() + 1;

        assertThat(client.fetchOnce(position, -1).errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
        assertThat(client.fetchOnce(position, epoch).divergingEpoch().endOffset())
                .isZero();
        assertThat(List.of(endOffset + 1_000, Long.MAX_VALUE))
                .extracting(
                        offset -> Errors.forCode(client.fetchOnce(offset, -1).errorCode()))
                .containsOnly(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void consumerThatReadOnAfterBackupIsToldItsEnd() {
        startCluster(Map.of(), false);
        produceRecords(5);
        Backup backup = restorable.createBackup();
        long position = client.produceRecords(5).lastKey() + 1;
        int consumerEpoch = restorable.getState().epoch();

        restoreBackup(backup);
        produceRecords(1);

        assertThat(client.fetchOnce(position, consumerEpoch).divergingEpoch().endOffset())
                .isEqualTo(5);
    }

    /** The backups have 5 and 10 records, and the consumer has read a history with the first 5. */
    @ParameterizedTest
    @EnumSource
    void consumerSkipsNoRecordOfNewerBackup(AbandonedHistory history) {
        startCluster(Map.of(), false);
        produceRecords(5);
        Backup olderBackup = restorable.createBackup();
        produceRecords(5);
        Backup newerBackup = restorable.createBackup();
        if (history == AbandonedHistory.FORCED_ELECTION) {
            restorable.restoreBrokers(olderBackup);
            restorable.executeRequest(() -> new ControllerRequest.ForceElection(
                    restorable.getPartitionId(),
                    restorable.getState().replicas().getFirst()));
            restorable.awaitHealth();
        } else {
            restoreBackup(olderBackup);
        }
        if (history == AbandonedHistory.RESTORE_AND_RECOVERY) {
            restorable.recoverControllers();
            restorable.awaitHealth();
        }
        long position = client.produceRecords(1).lastKey() + 1;
        assertThat(client.readRecords(0, false)).hasSize(6);
        int consumerEpoch = restorable.getState().epoch();

        restoreBackup(newerBackup);
        produceRecords(1);

        assertThat(consumerEpoch > restorable.getState().epoch())
                .isEqualTo(history == AbandonedHistory.RESTORE_AND_RECOVERY);
        assertThat(client.fetchOnce(position, consumerEpoch).divergingEpoch().endOffset())
                .isBetween(0L, 5L);
        assertThat(client.fetchOnce(position, -1).errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
    }

    /** Both restores need a forced election, and the second skips the consumer's epoch. */
    @Test
    void consumerWithSkippedEpochSkipsNoRecordOfNewerBackup() {
        startCluster(UPLOADS, false);
        restorable.getBucket().setStopped(true);
        produceRecords(5);
        Backup olderBackup = restorable.createBackup();
        produceRecords(5);
        Backup newerBackup = restorable.createBackup();
        restoreBackupWithoutUploads(olderBackup);
        long position = client.produceRecords(1).lastKey() + 1;
        int consumerEpoch = restorable.getState().epoch();

        restoreBackupWithoutUploads(newerBackup);
        produceRecords(1);

        assertThat(consumerEpoch)
                .isStrictlyBetween(
                        restorable.getState().getGaps().gaps().getFirst().epoch(),
                        restorable.getState().epoch());
        assertThat(client.fetchOnce(position, consumerEpoch).divergingEpoch().endOffset())
                .isBetween(0L, 5L);
    }

    @Test
    void restoreBeforeFinalizationLeavesNoGap() {
        startCluster(Map.of(), true);
        produceRecords(10);

        restoreBackup(restorable.createBackup());

        assertThat(client.produceRecords(1)).containsOnlyKeys(10L);
    }

    @ParameterizedTest(name = "restartsBroker={0}")
    @ValueSource(booleans = {false, true})
    void recoveryUnderRunningBrokersNeedsNeitherGapNorBucket(boolean restartsBroker) {
        startCluster(DROPS, false);
        produceRecords(10);
        restorable.awaitUploads();
        restorable.getBucket().setStopped(true);
        if (restartsBroker) {
            int leaderId = restorable.findLeaderId();
            restorable.getCluster().restoreControllers(Map.of());
            restorable.getCluster().getSimulation().getNode(leaderId).kill();
            restorable.getCluster().startNode(leaderId);
            restorable.getCluster().getSimulation().runForMs(500);
        }

        restorable.recoverControllers();
        restorable.awaitHealth();

        assertThat(client.produceRecords(1)).containsOnlyKeys(10L);
    }

    /** The first recovery has registered the restored processes, but no epoch has started. */
    @Test
    void repeatedRecoveryStillReadsMarkersForRestoredLogs() {
        startCluster(UPLOADS, false);
        produceRecords(10);
        Backup backup = restorable.createBackup();
        produceRecords(10);
        restorable.awaitUploads();
        restorable.getBucket().setStopped(true);
        restorable.restoreBackup(backup);
        awaitProblem("waits for the bucket");

        restorable.recoverControllers();
        restorable.getBucket().setStopped(false);
        restorable.awaitHealth();

        assertBothTiersHaveExpectedRecords();
    }

    @ParameterizedTest(name = "beforeFinalization={0}")
    @ValueSource(booleans = {false, true})
    void abandonedUploadsDoNotReplaceLaterRecords(boolean beforeFinalization) {
        startCluster(Map.of(), beforeFinalization);
        produceRecords(10);
        Backup backup = restorable.createBackup();
        restorable.alterSettings(UPLOADS);
        uploadAbandonedRecords(40);
        restoreBackup(backup);
        produceRecords(20);
        restorable.alterSettings(UPLOADS);

        restorable.getCluster().getSimulation().runForMs(2_000);
        restoreBackup(restorable.createBackup());

        assertBothTiersHaveExpectedRecords();
    }

    @ParameterizedTest(name = "beforeFinalization={0}")
    @ValueSource(booleans = {false, true})
    void abandonedMarkerIsSupersededWithoutNewRecords(boolean beforeFinalization) {
        startCluster(Map.of(), beforeFinalization);
        Backup backup = restorable.createBackup();
        restorable.alterSettings(UPLOADS);
        uploadAbandonedRecords(10);
        restoreBackup(backup);

        restorable.alterSettings(UPLOADS);
        restorable.claimBucket();
        awaitCollection();

        assertThat(restorable.getBucket().getObjects().keySet()).noneMatch(key -> key.endsWith(".data"));
    }

    @ParameterizedTest(name = "purgeOffset={0}")
    @ValueSource(longs = {15, 20})
    void purgeAfterBackupDeletesNoRestoredRecord(long purgeOffset) {
        startCluster(UPLOADS, false);
        produceRecords(20);
        restorable.awaitUploads();
        Backup backup = restorable.createBackup();
        restorable.purgeRecords(purgeOffset);
        awaitCollection();

        restoreBackup(backup);

        assertBothTiersHaveExpectedRecords();
    }

    @ParameterizedTest(name = "beforeFinalization={0}")
    @ValueSource(booleans = {false, true})
    void restoredLogContinuesAfterUploadsThatExtendIt(boolean beforeFinalization) {
        startCluster(UPLOADS, beforeFinalization);
        produceRecords(20);
        Backup backup = restorable.createBackup();
        produceRecords(20);
        restorable.awaitUploads();

        restoreBackup(backup);
        produceRecords(5);

        assertThat(restorable.getCluster().getCount("storage_quarantines_total"))
                .isZero();
        assertBothTiersHaveExpectedRecords();
    }

    @ParameterizedTest(name = "ignoresUploads={0}")
    @ValueSource(booleans = {false, true})
    void operatorChoosesIfBothSidesHaveUniqueRecords(boolean ignoresUploads) {
        startCluster(UPLOADS, false);
        produceRecords(20);
        Backup backup = restorable.createBackup();
        NavigableMap<Long, String> uploadedValues = uploadAbandonedRecords(20);
        restorable.purgeRecords(20);
        awaitCollection();

        restorable.restoreBackup(backup);
        awaitProblem("waits for a choice: its log ends at offset=20 and its uploads at offset=40");
        restorable.forceElection(ignoresUploads);
        restorable.awaitHealth();

        // `quarantine restore` recognizes the replaced records by this name.
        var leader = restorable.getCluster().getSimulation().getNode(restorable.findLeaderId());
        assertThat(leader.getDisk().listFiles("quarantine/"))
                .filteredOn(path -> path.contains("-replaced."))
                .hasSize(ignoresUploads ? 0 : 1);
        if (!ignoresUploads) {
            assertThat(restorable.getCluster().getCount("storage_quarantines_total"))
                    .isPositive();
            expectedValues.clear();
            expectedValues.putAll(uploadedValues);
        }
        produceRecords(5);
        assertBothTiersHaveExpectedRecords();
    }

    @Test
    void logIsNotReplacedByUploadsThatHaveLostItsRecords() {
        startCluster(UPLOADS, false);
        produceRecords(20);
        Backup backup = restorable.createBackup();
        uploadAbandonedRecords(20);
        restorable.getBucket().getObjects().keySet().removeIf(key -> key.matches(".*/0{19}-.*\\.data"));

        restorable.restoreBackup(backup);
        awaitProblem("the uploaded batches from offset=0 are lost");
        restorable.forceElection(true);
        restorable.awaitHealth();

        assertBothTiersHaveExpectedRecords();
    }

    @ParameterizedTest(name = "beginsBeforeBackup={0}")
    @ValueSource(booleans = {false, true})
    void restoreCommitsNoPartOfTransaction(boolean beginsBeforeBackup) {
        startCluster(UPLOADS, false);
        produceRecords(1);
        RestoreClient.Producer transfer = client.initProducer("transfer", 2);
        if (beginsBeforeBackup) {
            transfer.produceRecord();
        }
        Backup backup = restorable.createBackup();
        transfer.produceRecord();
        if (!beginsBeforeBackup) {
            client.initProducer("other", 2).produceRecord();
        }
        transfer.produceRecord();
        transfer.endTransaction(true);
        restorable.waitUntil("an upload", () -> restorable.getPointer().endOffset() > 1);
        awaitCollection();

        restorable.restoreBackup(backup);
        awaitProblem(beginsBeforeBackup ? "the log ends inside a transaction" : "the later uploads hold transactions");
        restorable.forceElection(true);
        restorable.awaitHealth();
        client.initProducer("transfer", 2);
        produceRecords(1);

        assertBothTiersHaveExpectedRecords();
    }

    /** In protocol version 1, the producer's identity does not distinguish its second transaction from the first. */
    @ParameterizedTest(name = "protocolVersion={0}, beforeFinalization={1}")
    @CsvSource({"1, false", "2, false", "1, true", "2, true"})
    void transactionThatIsOpenInBackupIsAbortedAfterUploadsAreIgnored(int protocolVersion, boolean beforeFinalization) {
        startCluster(UPLOADS, beforeFinalization);
        RestoreClient.Producer transfer = client.initProducer("transfer", protocolVersion);
        expectedValues.putAll(transfer.produceRecord());
        transfer.endTransaction(true);
        transfer.produceRecord();
        Backup backup = restorable.createBackup();
        transfer.endTransaction(true);
        awaitCollection();

        restorable.restoreBackup(backup);
        awaitProblem("the log ends inside a transaction");
        restorable.executeRequest(ControllerRequest.FinalizeUpgrade::new);
        restorable.forceElection(true);
        restorable.awaitHealth();
        produceRecords(1);

        assertBothTiersHaveExpectedRecords();
    }

    /** Nothing shows whether the transaction has records in another partition, or offsets of a group. */
    @Test
    void wholeTransactionFromAfterBackupNeedsOperatorsChoice() {
        startCluster(UPLOADS, false);
        Backup backup = restorable.createBackup();
        RestoreClient.Producer transfer = client.initProducer("transfer", 2);
        expectedValues.putAll(transfer.produceRecord());
        transfer.endTransaction(true);
        awaitCollection();

        restorable.restoreBackup(backup);
        awaitProblem("the later uploads hold transactions");
        restorable.forceElection(false);
        restorable.awaitHealth();

        assertBothTiersHaveExpectedRecords();
    }

    /** Reading the uploads takes longer than the bucket stays available. */
    @Test
    void scanOfUploadsContinuesAfterOutages() {
        startCluster(UPLOADS, false);
        Backup backup = restorable.createBackup();
        produceRecords(300);
        restorable.awaitUploads();
        restorable.getBucket().setStopped(true);
        restorable.restoreBackup(backup);

        for (int count = 0; count < 60 && !restorable.getState().isEpochStarted(); count++) {
            restorable.getBucket().setStopped(false);
            restorable.getCluster().getSimulation().runForMs(500);
            restorable.getBucket().setStopped(true);
            restorable.getCluster().getSimulation().runForMs(2_100);
        }

        assertThat(restorable.getState().lastStart().startOffset()).isEqualTo(300);
    }

    /** The abandoned history has uploaded the first records of a transaction that is open in the backup, and has committed it. */
    @Test
    void adoptedPrefixEndsBeforeOpenTransaction() {
        startCluster(UPLOADS, false);
        produceRecords(10);
        RestoreClient.Producer transfer = client.initProducer("transfer", 2);
        transfer.produceRecord();
        client.initProducer("other", 2).produceRecord();
        Backup backup = restorable.createBackup();
        transfer.produceRecord();
        transfer.endTransaction(true);
        restorable.waitUntil("an upload", () -> restorable.getPointer().endOffset() == 11);
        awaitCollection();

        restoreBackup(backup);
        restorable.claimBucket();
        restorable.getCluster().getSimulation().runForMs(2_000);
        client.initProducer("transfer", 2);
        client.initProducer("other", 2);

        assertBothTiersHaveExpectedRecords();
    }

    /** The uploads hold the offset gap of a forced election that the restored metadata lacks. */
    @Test
    void consumerPassesGapOfAbandonedHistory() {
        startCluster(UPLOADS, false);
        produceRecords(10);
        Backup backup = restorable.createBackup();
        restorable.getBucket().setStopped(true);
        restorable.restoreBackup(backup);
        restorable.forceElection(true);
        restorable.awaitHealth();
        restorable.getBucket().setStopped(false);
        restorable.claimBucket();
        produceRecords(10);
        awaitCollection();
        long abandonedOffset = expectedValues.lastKey();

        restoreBackup(backup);
        produceRecords(10);

        assertThat(expectedValues.higherKey(abandonedOffset))
                .isGreaterThan(abandonedOffset + OffsetGap.OFFSET_INCREMENT);
        assertBothTiersHaveExpectedRecords();
    }

    @Test
    void leaderTakesEpochAboveThoseOfAbandonedUploads() {
        startCluster(UPLOADS, false);
        produceRecords(10);
        Backup backup = restorable.createBackup();
        restorable.shiftWallClocks(HOUR_MS);
        restoreBackup(backup);
        restorable.claimBucket();
        produceRecords(10);
        restorable.awaitUploads();
        int abandonedEpoch = restorable.getState().epoch();
        restorable.shiftWallClocks(-HOUR_MS);

        restoreBackup(backup);
        produceRecords(5);

        assertThat(restorable.getState().epoch()).isGreaterThan(abandonedEpoch);
        assertBothTiersHaveExpectedRecords();
        restorable.recoverControllers();
        restorable.awaitHealth();
        produceRecords(1);
    }

    @ParameterizedTest(name = "beforeFinalization={0}")
    @ValueSource(booleans = {false, true})
    void uploadsResumeAfterRollbackOfAllDisks(boolean beforeFinalization) {
        startCluster(DROPS, beforeFinalization);
        produceRecords(30);
        restorable.awaitUploads();
        Backup backup = restorable.createBackup();
        uploadAbandonedRecords(30);
        awaitCollection();

        restorable.rollBackDisks(backup);
        restorable.awaitHealth();
        produceRecords(40);

        assertBothTiersHaveExpectedRecords();
    }

    /** The serving leader finds a marker that is within its log, and starts above its local start. */
    @Test
    void purgeInAbandonedHistoryDoesNotApplyWhenUploadsAreEnabled() {
        startCluster(Map.of(), false);
        produceRecords(30);
        Backup backup = restorable.createBackup();
        restorable.alterSettings(UPLOADS);
        restorable.purgeRecords(20);
        awaitCollection();
        restoreBackup(backup);

        restorable.alterSettings(UPLOADS);

        assertBothTiersHaveExpectedRecords();
    }

    @Test
    void restoredClusterStartsWithoutBucketIfUploadsAreIgnored() {
        startCluster(DROPS, false);
        produceRecords(30);
        restorable.awaitUploads();
        Backup backup = restorable.createBackup();
        uploadAbandonedRecords(30);
        awaitCollection();
        restorable.getBucket().setStopped(true);

        restorable.restoreBackup(backup);
        awaitProblem("force-election events 0 --accept-data-loss --ignore-uploads");
        restorable.forceElection(true);
        restorable.awaitHealth();
        produceRecords(5);
        restorable.getBucket().setStopped(false);

        assertThat(client.readRecords(0, true)).isEqualTo(expectedValues);
        assertBothTiersHaveExpectedRecords();
    }

    @Test
    void uploadsCannotBeIgnoredBeforeFinalization() {
        startCluster(UPLOADS, true);
        restorable.getBucket().setStopped(true);
        restorable.restoreBackup(restorable.createBackup());
        awaitProblem("after `epochlog cluster finalize-upgrade`");
        restorable.declareStopped();
        List<ControllerReply> replies = new ArrayList<>();

        restorable
                .getCluster()
                .sendRequest(
                        0,
                        new ControllerRequest.ForceElection(
                                restorable.getPartitionId(), restorable.findLeaderId(), true),
                        replies::add);
        restorable.waitUntil("the reply", () -> !replies.isEmpty());

        assertThat(replies.getFirst()).asString().contains("needs feature version 5");
        restorable.executeRequest(() -> new ControllerRequest.FinalizeUpgrade());
        restorable.forceElection(true);
        restorable.awaitHealth();
    }

    private void startCluster(Map<String, String> topicSettings, boolean beforeFinalization) {
        NodeSettings settings = NodeSettings.FIXED_LEADERS;
        restorable = new RestorableCluster(
                1,
                new NodeSettings(
                        settings.storage(),
                        settings.replication(),
                        settings.kafkaApi(),
                        settings.controller()
                                .withInitialFeatureVersion(
                                        beforeFinalization ? FeatureVersion.V4 : FeatureVersion.LATEST),
                        settings.raft()),
                1,
                topicSettings);
        client = new RestoreClient(restorable);
    }

    private void produceRecords(int count) {
        expectedValues.putAll(client.produceRecords(count));
    }

    private NavigableMap<Long, String> uploadAbandonedRecords(int count) {
        NavigableMap<Long, String> values = client.produceRecords(count);
        restorable.awaitUploads();
        return values;
    }

    private void restoreBackup(Backup backup) {
        restorable.restoreBackup(backup);
        restorable.awaitHealth();
    }

    private void restoreBackupWithoutUploads(Backup backup) {
        restorable.restoreBackup(backup);
        awaitProblem("--ignore-uploads");
        restorable.forceElection(true);
        restorable.awaitHealth();
    }

    /** Leaves time for the removal of expired entries, and for the deletion of the earlier roots. */
    private void awaitCollection() {
        restorable.getCluster().getSimulation().runForMs(3_000);
        restorable.awaitUploads();
    }

    private void awaitProblem(String text) {
        restorable.waitUntil(text, () -> restorable.describeProblems().contains(text));
        assertThat(restorable.getState().isEpochStarted()).isFalse();
    }

    private void assertBothTiersHaveExpectedRecords() {
        restorable.claimBucket();
        awaitCollection();
        assertThat(client.readRecords(expectedValues.firstKey(), true)).isEqualTo(expectedValues);
        restorable.alterSettings(DROPS);
        restorable.waitUntil(
                "the drops",
                () -> restorable.getLeaderLog().getLogStartOffset()
                        == restorable.getLeaderLog().getLogEndOffset());
        awaitCollection();
        assertThat(client.readRecords(expectedValues.firstKey(), true)).isEqualTo(expectedValues);
        assertThat(restorable.describeProblems()).isEmpty();
    }
}
