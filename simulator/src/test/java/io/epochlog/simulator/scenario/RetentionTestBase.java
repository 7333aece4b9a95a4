package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One topic, whose partitions broker A leads at first. */
abstract class RetentionTestBase {
    static final long RETENTION_MS = 20_000;
    static final long DAY_MS = 86_400_000;

    final ClusterScenario scenario;

    RetentionTestBase(int featureVersion) {
        this(featureVersion, 1);
    }

    RetentionTestBase(int featureVersion, int partitionCount) {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        scenario = new ClusterScenario(
                3,
                Collections.nCopies(partitionCount, List.of(A, B, C)),
                new NodeSettings(
                        base.storage(),
                        base.replication(),
                        base.kafkaApi(),
                        base.controller().withInitialFeatureVersion(featureVersion),
                        base.raft()),
                Map.of());
    }

    void restartAllBrokers(long clockDeltaMs) {
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        shiftAllClocks(clockDeltaMs);
        scenario.recoverBrokers(A, B, C);
    }

    void shiftAllClocks(long deltaMs) {
        scenario.cluster
                .listNodeIds()
                .forEach(nodeId -> scenario.getNode(nodeId).shiftWallClock(deltaMs));
    }

    void commitWithLateStamp(long retentionMs) {
        setRetention(A, retentionMs);
        scenario.getNode(C).kill();
        scenario.getNode(B).shiftWallClock(DAY_MS);
        scenario.runForMs(4_000);
        scenario.commitRecords(A, 10);
        scenario.getNode(B).shiftWallClock(-DAY_MS);
        scenario.recoverBrokers(C);
    }

    void assertExpiryAfterRetention(Integer... brokerIds) {
        scenario.runForMs(RETENTION_MS - 100);
        assertThat(listLogStarts(brokerIds)).containsOnly(0L);
        scenario.runForMs(2_000);
        assertThat(listLogStarts(brokerIds)).containsOnly(10L);
    }

    void setRetention(int brokerId, long retentionMs) {
        setTopicSetting(brokerId, "retention.ms", retentionMs);
    }

    void setTopicSetting(int brokerId, String key, long value) {
        Map<String, String> settings = new HashMap<>(Map.of(key, String.valueOf(value)));
        if (scenario.getImage().getFeatureVersion() >= FeatureVersion.V4) {
            // These tests observe the logs, which would keep the records that a lowered limit expires.
            settings.put("undelete.retention.ms", "0");
        }
        ControllerRequest request =
                new ControllerRequest.AlterTopicSettings(Scenario.TOPIC_ID, settings, List.of(), false);
        assertThat(scenario.callController(brokerId, request)).isInstanceOf(ControllerReply.Success.class);
    }

    List<Long> listLogStarts(Integer... brokerIds) {
        return Stream.of(brokerIds)
                .map(brokerId -> scenario.getLog(brokerId).getLogStartOffset())
                .toList();
    }

    boolean usesRetentionTime() {
        return scenario.getImage().getRetentionCheckpoint().inUse();
    }

    void finalizeUpgrade() {
        assertThat(scenario.callController(A, new ControllerRequest.FinalizeUpgrade()))
                .isInstanceOf(ControllerReply.Success.class);
    }
}
