package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Follower C has missed an expiry by a leader before 0.4.0, and feature version 1 has not recorded that the topic had a retention limit. */
final class MissedExpiryTest {
    private static final NodeSettings BASE = NodeSettings.FIXED_LEADERS;

    private final ClusterScenario scenario = new ClusterScenario(
            3,
            List.of(List.of(A, B, C)),
            new NodeSettings(
                    BASE.storage(),
                    BASE.replication(),
                    BASE.kafkaApi(),
                    BASE.controller().withInitialFeatureVersion(FeatureVersion.V1),
                    BASE.raft()),
            Map.of());

    @BeforeEach
    void expireRecordsWithoutFollower() {
        commitBatches();
        scenario.getNode(C).kill();
        setRetentionMs(Long.MAX_VALUE);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 1_000);
        Objects.requireNonNull(scenario.findLeader(A, Scenario.PARTITION_ID)).advanceLogStart(1_000);
        scenario.waitUntil(() -> scenario.getLog(B).getLogStartOffset() == 1_000);
        setRetentionMs(-1);
        commitBatches();
        scenario.recoverBrokers(C);
        assertThat(scenario.callController(A, new ControllerRequest.FinalizeUpgrade()))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.runForMs(2_000);
        assertThat(scenario.getLog(C).getLogStartOffset()).isZero();
    }

    @Test
    void followerDeletesTheExpiredRecordsThatNoReplicaCanRepair() {
        scenario.getNode(C).getDisk().deleteTree("logs");

        scenario.waitUntil(() -> scenario.getLog(C).getLogStartOffset() > 0);
        scenario.runForMs(6_000);

        assertThat(scenario.readBatches(C)).containsSequence(scenario.readBatches(A));
        assertThat(scenario.getNode(C).getMetrics().readGauge("storage_damaged_ranges"))
                .isZero();
    }

    @Test
    void followerKeepsItsRecordsWhileAReplicaCannotAnswer() {
        scenario.getNode(B).kill();
        scenario.getNode(C).getDisk().deleteTree("logs");

        scenario.runForMs(20_000);

        assertThat(scenario.getNode(C).getMetrics().readGauge("storage_damaged_ranges"))
                .isPositive();
        assertThat(scenario.getLog(C).getLogStartOffset()).isZero();
    }

    private void commitBatches() {
        IntStream.range(0, 100).forEach(_ -> scenario.commitRecords(A, 10));
    }

    private void setRetentionMs(long retentionMs) {
        assertThat(scenario.callController(
                        A,
                        new ControllerRequest.AlterTopicSettings(
                                Scenario.TOPIC_ID,
                                Map.of("retention.ms", String.valueOf(retentionMs)),
                                List.of(),
                                false)))
                .isInstanceOf(ControllerReply.Success.class);
    }
}
