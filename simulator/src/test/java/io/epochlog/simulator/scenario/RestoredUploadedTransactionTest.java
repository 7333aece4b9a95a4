package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.TieredScenario.UPLOADS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.restore.RestorableCluster;
import io.epochlog.simulator.restore.RestorableCluster.Backup;
import io.epochlog.simulator.restore.RestoreClient;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** S17, S19: a backup precedes the new marker of a transaction whose records a forced leader has only in the bucket. */
final class RestoredUploadedTransactionTest {
    private final RestorableCluster restorable = new RestorableCluster(1, NodeSettings.FIXED_LEADERS, 1, UPLOADS);
    private final RestoreClient client = new RestoreClient(restorable);

    @ParameterizedTest(name = "committed={0}")
    @ValueSource(booleans = {false, true})
    void transactionEndsWithoutClaimOfBucket(boolean committed) {
        var _ = client.initProducer("transfer", 2);
        Backup emptyBackup = restorable.createBackup();
        RestoreClient.Producer transfer = client.initProducer("transfer", 2);
        NavigableMap<Long, String> expectedValues = new TreeMap<>(transfer.produceRecord());
        // This transaction holds the uploads below the first one's marker.
        client.initProducer("other", 2).produceRecord();
        transfer.endTransaction(committed);
        if (!committed) {
            expectedValues.clear();
        }
        restorable.waitUntil("an upload", () -> restorable.getPointer().endOffset() == 1);
        restorable.getCluster().getSimulation().runForMs(1_000);
        restorable.restoreBackup(emptyBackup);
        restorable.waitUntil("the conflict", () -> restorable.describeProblems().contains("waits for a choice"));
        // The next review of open transactions then follows the backup.
        restorable.getCluster().getSimulation().runForMs(800);
        restorable.forceElection(false);
        restorable.awaitHealth();
        expectedValues.putAll(client.produceRecords(1));
        assertThat(hasOpenTransaction()).isTrue();
        Backup backup = restorable.createBackup();
        restorable.claimBucket();
        restorable.waitUntil("later uploads", () -> restorable.getPointer().endOffset() > 100_000_000_000L);

        restorable.restoreBackup(backup);
        restorable.awaitHealth();

        assertThat(hasOpenTransaction()).isTrue();
        restorable.waitUntil("the marker", () -> !hasOpenTransaction());
        restorable.getCluster().getSimulation().runForMs(5_000);
        assertThat(client.readRecords(0, true)).isEqualTo(expectedValues);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void consumerProceedsAfterRestoreOfBackupWithoutOffsetsTopic() {
        NavigableMap<Long, String> expectedValues = Scenario.runSetUp(this::forceElectionWithoutOffsetsTopic);

        assertThat(restorable.getLeaderLog().getStableOffset())
                .as("the stable offset")
                .isGreaterThan(expectedValues.lastKey());
    }

    @Test
    void transactionEndsOnceOffsetsTopicExists() {
        NavigableMap<Long, String> expectedValues = forceElectionWithoutOffsetsTopic();

        var _ = client.initProducer("unrelated", 2);

        restorable.waitUntil("the marker", () -> !hasOpenTransaction());
        assertThat(client.readRecords(0, true)).isEqualTo(expectedValues);
    }

    /** Returns the committed values by offset. */
    private NavigableMap<Long, String> forceElectionWithoutOffsetsTopic() {
        restorable.awaitHealth();
        Backup emptyBackup = restorable.createBackup();
        RestoreClient.Producer transfer = client.initProducer("transfer", 2);
        NavigableMap<Long, String> expectedValues = new TreeMap<>(transfer.produceRecord());
        // This transaction holds the uploads below the first one's marker.
        client.initProducer("other", 2).produceRecord();
        transfer.endTransaction(true);
        restorable.waitUntil("an upload", () -> restorable.getPointer().endOffset() == 1);
        restorable.getCluster().getSimulation().runForMs(1_000);
        restorable.restoreBackup(emptyBackup);
        restorable.waitUntil("the conflict", () -> restorable.describeProblems().contains("waits for a choice"));
        restorable.forceElection(false);
        restorable.awaitHealth();
        expectedValues.putAll(client.produceRecords(1));
        restorable.getCluster().getSimulation().runForMs(60_000);
        assertThat(client.readRecords(0, false)).isEqualTo(expectedValues);
        return expectedValues;
    }

    private boolean hasOpenTransaction() {
        return !restorable
                .getLeaderLog()
                .getTransactions()
                .listOpenTransactions()
                .isEmpty();
    }
}
