package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.TieredScenario.DROPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testkit.SimulatedObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** S7: no local copy is dropped while the bucket lacks something that its reader needs. */
final class LostObjectTest {
    private final TieredScenario tiered =
            new TieredScenario(Map.of("remote.storage.enable", "true", "local.retention.bytes", "1000000"));
    private final ClusterScenario scenario = tiered.scenario;

    /** A leader that is elected after the loss has no cached copy. */
    @ParameterizedTest(name = "keyPattern={0}, changesLeader={1}")
    @CsvSource({
        ".*page1,false",
        ".*page1,true",
        ".*page2,true",
        ".*state,false",
        ".*/commit-.*,false",
        ".*(data|root|page.|state|commit-.*),true"
    })
    void lostObjectsAreReplacedBeforeDrop(String keyPattern, boolean changesLeader) {
        uploadRecords();

        assertThat(tiered.bucket.getObjects().keySet().removeIf(key -> key.matches(keyPattern)))
                .isTrue();
        if (changesLeader) {
            restartLeader();
        }

        assertRecordsSurviveDrop();
    }

    @ParameterizedTest(name = "changesLeader={0}")
    @ValueSource(booleans = {false, true})
    void lostDataObjectIsReplacedBeforeDrop(boolean changesLeader) {
        lostObjectsAreReplacedBeforeDrop(".*/0{19}-.*data", changesLeader);
    }

    @ParameterizedTest(name = "changesLeader={0}")
    @ValueSource(booleans = {false, true})
    void lostRootIsReplacedBeforeDrop(boolean changesLeader) {
        lostObjectsAreReplacedBeforeDrop(".*root", changesLeader);
    }

    @ParameterizedTest(name = "suffix={0}")
    @ValueSource(strings = {".data", ".root", ".page1", ".state"})
    void damagedObjectIsReplacedBeforeDrop(String suffix) {
        uploadRecords();

        String key = tiered.listKeys(suffix).getLast();
        ByteBuffer original = tiered.bucket.getObjects().get(key);
        ByteBuffer damaged = ByteBuffer.allocate(original.limit()).put(0, original, 0, original.limit());
        tiered.bucket.getObjects().put(key, damaged.put(5, (byte) ~damaged.get(5)));

        assertRecordsSurviveDrop();
    }

    /** The bucket's checker fails the test if the index names a damaged object. */
    @Test
    void corruptedResponsesDoNotOverwriteIntactIndex() {
        tiered.produceBatches(100);
        tiered.awaitCompleteBucket();
        tiered.bucket.setFaults(List.of(SimulatedObjectStore.Fault.CORRUPTION), 45);

        tiered.alterSettings(DROPS);
        scenario.runForMs(30_000);
        tiered.bucket.setFaults(List.of(), 0);

        tiered.awaitDrops(A, B, C);
        tiered.assertRecordsAreReadable(0);
    }

    @Test
    void uploadsRestartAfterLossOfRoot() {
        uploadRecords();
        tiered.bucket.getObjects().remove(tiered.listKeys(".root").getFirst());

        restartLeader();
        tiered.produceBatches(10);
        scenario.runForMs(10_000);

        scenario.checker.getBucketChecker().setSuspended(false);
        scenario.runForMs(100);
        tiered.awaitCompleteBucket();
    }

    @ParameterizedTest(name = "restoresRoot={0}")
    @ValueSource(booleans = {false, true})
    void dropsStopIfIndexOfDroppedRecordsIsLost(boolean restoresRoot) {
        uploadRecords();
        tiered.alterSettings(Map.of("local.retention.bytes", "10000"));
        scenario.runForMs(5_000);
        long localStartOffset = scenario.getLog(A).getLogStartOffset();
        assertThat(localStartOffset).isBetween(1L, 900L);
        String key = tiered.listKeys(".root").getFirst();
        ByteBuffer root = tiered.bucket.getObjects().remove(key);
        restartLeader();

        tiered.alterSettings(DROPS);
        scenario.waitUntil(() -> tiered.listProblems().stream()
                .anyMatch(problem -> problem.contains("dropped records below localStartOffset=" + localStartOffset)));
        assertThat(scenario.getLog(B).getLogStartOffset()).isEqualTo(localStartOffset);

        if (restoresRoot) {
            tiered.bucket.getObjects().put(key, root);
        } else {
            scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, localStartOffset);
            assertThat(tiered.connectLeader().deleteRecords(localStartOffset))
                    .isEqualTo("logStartOffset=" + localStartOffset);
        }
        tiered.awaitDrops(A, B, C);
        tiered.assertRecordsAreReadable(restoresRoot ? 0 : localStartOffset);
    }

    private void uploadRecords() {
        tiered.produceBatches(100);
        tiered.awaitCompleteBucket();
        scenario.checker.getBucketChecker().setSuspended(true);
    }

    private void restartLeader() {
        int leaderId = scenario.getLeaderId();
        scenario.getNode(leaderId).kill();
        scenario.waitUntil(() -> scenario.getLeaderId() != leaderId);
        scenario.recoverBrokers(leaderId);
    }

    private void assertRecordsSurviveDrop() {
        tiered.alterSettings(DROPS);
        tiered.awaitDrops(A, B, C);
        restartLeader();

        scenario.checker.getBucketChecker().setSuspended(false);
        tiered.assertRecordsAreReadable(0);
        tiered.awaitCompleteBucket();
    }
}
