package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R11: release 0.1.0 has expired ten of twenty records, and the metadata shows neither that nor a retention limit. */
final class UnrecordedLogStartTest extends RetentionTestBase {
    private final TieredScenario tiered;

    UnrecordedLogStartTest() {
        super(FeatureVersion.V1);
        scenario.commitRecords(A, 10);
        scenario.commitRecords(A, 10);
        setRetention(A, Long.MAX_VALUE);
        scenario.checker.getDeletionChecker().recordDeletionRequest(PARTITION_ID, 10);
        scenario.findLeader(A, PARTITION_ID).advanceLogStart(10);
        scenario.runForMs(1_000);
        setRetention(A, -1);
        scenario.cluster.addObjectStore();
        restartAllBrokers(0);
        tiered = new TieredScenario(scenario);
        assertThat(listLogStarts(A, B, C)).containsOnly(10L);
    }

    @Test
    void topicUploadsAfterTheFinalization() {
        finalizeAndRegisterBucket();

        tiered.alterSettings(TieredScenario.UPLOADS);

        scenario.waitUntil(() -> tiered.getPointer().endOffset() == 20);
        assertThat(listEarliestOffset()).isEqualTo("offset=10");
    }

    @Test
    void earliestOffsetNeedsNoBucket() {
        finalizeAndRegisterBucket();
        tiered.bucket.setStopped(true);

        tiered.alterSettings(TieredScenario.UPLOADS);
        scenario.runForMs(1_000);

        assertThat(listEarliestOffset()).isEqualTo("offset=10");
    }

    @Test
    void expiredRecordsDoNotCountAsHidden() {
        finalizeUpgrade();
        scenario.checker.getDeletionChecker().recordDeletionRequest(PARTITION_ID, 20);
        assertThat(tiered.connectLeader().deleteRecords(20)).isEqualTo("logStartOffset=20");
        scenario.runForMs(2_000);

        assertThat(scenario.getState().minLogStartOffset()).isEqualTo(10);
        assertThat(scenario.getState().getVisibleStartOffset()).isEqualTo(20);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void topicStaysReadableIfUploadsAreEnabledBeforeItsLogStartIsRecorded() {
        Scenario.runSetUp(() -> {
            finalizeUpgrade();
            scenario.callController(A, new ControllerRequest.RegisterBucket(tiered.bucket.getBucketName()));
            tiered.alterSettings(TieredScenario.UPLOADS);
            return assertThat(scenario.getState().minLogStartOffset()).isZero();
        });
        scenario.runForMs(15_000);

        assertThat(listEarliestOffset()).isEqualTo("offset=10");
    }

    private void finalizeAndRegisterBucket() {
        finalizeUpgrade();
        scenario.runForMs(1_000);
        scenario.waitUntil(() -> !scenario.getImage().getRemote().bucketName().isEmpty());
    }

    private String listEarliestOffset() {
        return tiered.connectLeader().listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP);
    }
}
