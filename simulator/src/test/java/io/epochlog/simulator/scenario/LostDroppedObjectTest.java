package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.TieredScenario.DROPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.restore.RestorableCluster;
import io.epochlog.simulator.restore.RestorableCluster.Backup;
import io.epochlog.simulator.restore.RestoreClient;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S19: a restored log has dropped its records, and the bucket has lost the last of their objects, which the abandoned uploads continue. */
final class LostDroppedObjectTest {
    private static final int LOST_OFFSET = 10;

    private final RestorableCluster restorable = new RestorableCluster(1, NodeSettings.FIXED_LEADERS, 1, DROPS);
    private final RestoreClient client = new RestoreClient(restorable);
    private final NavigableMap<String, ByteBuffer> objects =
            restorable.getBucket().getObjects();
    private final NavigableMap<Long, String> expectedValues = new TreeMap<>();
    private final Map<String, ByteBuffer> objectsAtBackup = new TreeMap<>();
    private final Map<String, ByteBuffer> lostObjects = new TreeMap<>();

    @BeforeEach
    void restoreBackupWithAbandonedUploads() {
        expectedValues.putAll(produceAndDropRecords(LOST_OFFSET));
        expectedValues.putAll(produceAndDropRecords(1));
        Backup backup = restorable.createBackup();
        objectsAtBackup.putAll(objects);
        objectsAtBackup.keySet().removeIf(key -> key.contains("/claims/"));
        produceAndDropRecords(10);
        assertThat(objects.keySet())
                .doesNotContainAnyElementsOf(objectsAtBackup.keySet().stream()
                        .filter(key -> key.endsWith(".root"))
                        .toList());
        restorable.getBucket().setStopped(true);
        restorable.restoreBackup(backup);
        restorable.forceElection(true);
        restorable.awaitHealth();
    }

    @ParameterizedTest(name = "losesAbandonedState={0}")
    @ValueSource(booleans = {false, true})
    void uploadsResumeIfRootOfBackupExists(boolean losesAbandonedState) {
        if (losesAbandonedState) {
            removeObjects(".*\\.state");
        }
        objects.putAll(objectsAtBackup);

        startBucketWithoutLastDroppedObject();

        assertUploadsResume();
    }

    @Test
    void uploadsResumeFromAbandonedRoot() {
        startBucketWithoutLastDroppedObject();

        assertUploadsResume();
    }

    @Test
    void noObjectIsDeletedWithoutEpochOfDroppedRecords() {
        removeObjects(".*\\.state");
        startBucketWithoutLastDroppedObject();
        List<String> dataKeys =
                objects.keySet().stream().filter(key -> key.endsWith(".data")).toList();

        restorable.waitUntil(
                "the problem report",
                () -> restorable.describeProblems().contains("restore its objects, or delete and purge"));
        restorable.getCluster().getSimulation().runForMs(10_000);

        assertThat(objects.keySet()).containsAll(dataKeys);
        objects.putAll(lostObjects);
        assertUploadsResume();
    }

    private NavigableMap<Long, String> produceAndDropRecords(int recordCount) {
        NavigableMap<Long, String> values = client.produceRecords(recordCount);
        restorable.waitUntil("the drops", () -> restorable.getLeaderLog().getLogStartOffset() > values.lastKey());
        // The garbage collection deletes the earlier roots meanwhile.
        restorable.getCluster().getSimulation().runForMs(3_000);
        restorable.awaitUploads();
        return values;
    }

    private void removeObjects(String keyPattern) {
        objects.entrySet().stream()
                .filter(entry -> entry.getKey().matches(keyPattern))
                .forEach(entry -> lostObjects.put(entry.getKey(), entry.getValue()));
        assertThat(objects.keySet().removeIf(key -> key.matches(keyPattern))).isTrue();
    }

    private void startBucketWithoutLastDroppedObject() {
        removeObjects(".*/0+" + LOST_OFFSET + "-.*\\.data");
        restorable.getBucket().setStopped(false);
        restorable.claimBucket();
    }

    /** The index must still name the lost object, so that storing it again makes all records readable. */
    private void assertUploadsResume() {
        expectedValues.putAll(produceAndDropRecords(5));
        assertThat(restorable.describeProblems()).isEmpty();

        objects.putAll(lostObjects);
        assertThat(client.readRecords(0, true)).isEqualTo(expectedValues);
    }
}
