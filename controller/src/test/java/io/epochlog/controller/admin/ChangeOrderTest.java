package io.epochlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestCluster;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.RequestOrigin;
import io.epochlog.metadata.security.Acl;
import io.epochlog.metadata.security.ScramVerifier;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A request that is delayed on its connection never undoes a change from another connection. */
class ChangeOrderTest {
    private TestCluster cluster = new TestCluster(3);
    private long nextConnectionId = 1;

    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2, FeatureVersion.V3})
    void refusesSettingThatAnotherConnectionSetLater(int featureVersion) {
        cluster = new TestCluster(1, 3, ControllerSettings.DEFAULTS.withInitialFeatureVersion(featureVersion));
        UUID topicId = cluster.createTopic("events", 1);
        RequestOrigin delayed = openConnection();
        // This is the value that the topic has already.
        assertAccepted(openConnection(), createRetentionChange(topicId, -1));

        assertRefused(delayed, createRetentionChange(topicId, 1_000));
        cluster.failOverController();
        assertRefused(delayed, createRetentionChange(topicId, 1_000));
        cluster.runForMs(1_000);
        assertThat(cluster.getError(new ControllerRequest.FinalizeUpgrade())).isEqualTo(ControllerError.NONE);
        for (int index = 0; index < 40; index++) {
            cluster.sendRequest(new ControllerRequest.AllocateProducerIds());
        }
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).kill());
        TestCluster.CONTROLLER_IDS.forEach(cluster::startController);
        assertRefused(delayed, createRetentionChange(topicId, 1_000));

        assertAccepted(openConnection(), createRetentionChange(topicId, 1_000));
    }

    @Test
    void acceptsChangesOfOneConnectionAndOfOtherResourcesAcrossFailover() {
        UUID topicId = cluster.createTopic("events", 1);
        RequestOrigin origin = openConnection();
        UUID otherTopicId = cluster.createTopic("other", 1);
        assertAccepted(openConnection(), createRetentionChange(otherTopicId, 5));
        assertAccepted(origin, createRetentionChange(topicId, 1_000));
        cluster.failOverController();

        assertAccepted(origin, createRetentionChange(topicId, 2_000));
    }

    @Test
    void repeatedValueDoesNotAuthorizeTheNextDelayedRequest() {
        UUID topicId = cluster.createTopic("events", 1);
        RequestOrigin delayed = openConnection();
        assertAccepted(openConnection(), createRetentionChange(topicId, -1));

        assertAccepted(delayed, createRetentionChange(topicId, -1));
        assertRefused(delayed, createRetentionChange(topicId, 1_000));
    }

    @Test
    void refusesEveryChangeOfRecreatedTopic() {
        UUID oldTopicId = cluster.createTopic("events", 1);
        RequestOrigin delayed = openConnection();
        assertAccepted(openConnection(), new ControllerRequest.DeleteTopic(oldTopicId));
        PartitionId partitionId = new PartitionId(cluster.createTopic("events", 1), 0);

        assertRefused(delayed, new ControllerRequest.DeleteTopic(partitionId.topicId()));
        assertRefused(
                delayed,
                new ControllerRequest.DeleteRecords(
                        partitionId, cluster.getPartition(partitionId).epoch(), 1));
        assertRefused(delayed, createRetentionChange(partitionId.topicId(), 1_000));
        assertRefused(delayed, new ControllerRequest.AddPartitions(partitionId.topicId(), 1, 2, List.of(), false));
        assertRefused(delayed, new ControllerRequest.ForceElection(partitionId, -1));
    }

    @Test
    void refusesDelayedGrantOfRevokedAccess() {
        List<Acl> acls = List.of(new Acl("User:alice", "*", 2, "events", false, 3, true));
        RequestOrigin delayed = openConnection();
        assertAccepted(openConnection(), new ControllerRequest.AlterAcls(acls, false));
        assertAccepted(openConnection(), new ControllerRequest.AlterUser("alice", Map.of(), List.of("SCRAM-SHA-256")));

        assertRefused(delayed, new ControllerRequest.AlterAcls(acls, true));
        assertRefused(
                delayed,
                new ControllerRequest.AlterUser(
                        "alice", Map.of("SCRAM-SHA-256", new ScramVerifier(4_096, "", "", "")), List.of()));
    }

    @Test
    void evictedChangesConflictOnlyWithOlderForeignConnections() {
        UUID topicId = cluster.createTopic("events", 1);
        RequestOrigin delayed = openConnection();
        RequestOrigin origin = openConnection();
        assertAccepted(origin, createRetentionChange(topicId, -1));
        assertAccepted(
                origin,
                new ControllerRequest.AlterAcls(
                        IntStream.rangeClosed(0, 10_000)
                                .mapToObj(index -> new Acl("User:" + index, "*", 2, "events", false, 3, true))
                                .toList(),
                        false));

        assertRefused(delayed, createRetentionChange(topicId, 1_000));
        assertAccepted(origin, createRetentionChange(topicId, 1_000));
    }

    @Test
    void ignoresCopyOfResentChangeOnReplacedControllerConnection() {
        UUID topicId = cluster.createTopic("events", 1);
        RequestOrigin origin = openConnection();
        List<Runnable> resumeTasks = TestCluster.CONTROLLER_IDS.stream()
                .map(controllerId -> cluster.simulation.getNetwork().suspendConnections(1, controllerId))
                .toList();
        assertAccepted(origin, createRetentionChange(topicId, 1_000));
        assertAccepted(origin, createRetentionChange(topicId, -1));

        resumeTasks.forEach(Runnable::run);
        cluster.runForMs(1_000);

        assertThat(cluster.getImage().findTopic(topicId).config().getRetentionMs())
                .isEqualTo(-1);
    }

    @Test
    void ignoresCopyOfResentChangeFromAnEarlierActivationOfTheController() {
        UUID topicId = cluster.createTopic("events", 1);
        RequestOrigin origin = openConnection();
        int controllerId = cluster.getActiveId();
        var network = cluster.simulation.getNetwork();
        Runnable resumeTask = network.suspendConnections(1, controllerId);
        // A heartbeat precedes the request.
        cluster.runForMs(150);
        isolateActiveController();
        assertAccepted(origin, createRetentionChange(topicId, 1_000));
        assertAccepted(origin, createRetentionChange(topicId, -1));
        while (cluster.getActiveId() != controllerId) {
            cluster.runForMs(500);
            isolateActiveController();
        }

        // The copy arrives before the first heartbeat on the broker's new connection.
        var _ = network.suspendConnections(1, controllerId);
        cluster.runForMs(100);
        resumeTask.run();
        cluster.runForMs(2_000);

        assertThat(cluster.getImage().findTopic(topicId).config().getRetentionMs())
                .isEqualTo(-1);
    }

    @Test
    void recordDeletionsOfManyPartitionsEvictNoOtherChange() {
        UUID largeTopicId = cluster.createTopic("large", 10_000);
        UUID smallTopicId = cluster.createTopic("small", 2);
        RequestOrigin firstLeaderConnection = openConnection();
        RequestOrigin secondLeaderConnection = openConnection();
        for (int index = 0; index < 10_000; index++) {
            cluster.getBroker(1)
                    .client
                    .sendClientChange(
                            createRecordDeletion(largeTopicId, index),
                            firstLeaderConnection,
                            () -> false,
                            10_000,
                            _ -> {});
        }

        assertAccepted(firstLeaderConnection, createRecordDeletion(smallTopicId, 0));
        assertAccepted(secondLeaderConnection, createRecordDeletion(smallTopicId, 1));
    }

    /** The controller receives the same as for a deletion that this client sent before the recreation. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void acceptsRecordDeletionFromClientThatRecreatedTheTopicOverAnotherConnection() {
        UUID oldTopicId = cluster.createTopic("events", 1);
        RequestOrigin leaderConnection = openConnection();
        sendChange(openConnection(), new ControllerRequest.DeleteTopic(oldTopicId));
        PartitionId partitionId = new PartitionId(cluster.createTopic("events", 1), 0);

        assertAccepted(
                leaderConnection,
                new ControllerRequest.DeleteRecords(
                        partitionId, cluster.getPartition(partitionId).epoch(), 1));
    }

    /** The controller receives the same from another process with that address and client ID, which must learn that the topic exists. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void acceptsCreationThatItsClientRepeatsAfterLosingTheResponse() {
        Supplier<ControllerReply> creation = () -> sendChange(
                openConnection(),
                new ControllerRequest.CreateTopic(
                        cluster.createTopicId(), "events", 1, -1, List.of(), Map.of(), false));
        ControllerReply firstReply = creation.get();
        Objects.requireNonNull(cluster.getImage().findTopic("events"));

        assertThat(creation.get()).isEqualTo(firstReply);
    }

    @Test
    void refusesSettingThatWasSentBeforeItsTopicFirstExisted() {
        RequestOrigin delayed = openConnection();
        UUID topicId = cluster.createTopic("events", 1);

        sendChange(delayed, createRetentionChange(topicId, 1_000));

        assertThat(cluster.getImage().findTopic(topicId).config().getRetentionMs())
                .isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource({
        "retention.ms, 1000, true",
        "retention.bytes, 1000, true",
        "undelete.retention.ms, 0, true",
        "cleanup.policy, compact, true",
        "retention.ms, -1, false",
        "segment.ms, 1000, false",
        "max.message.bytes, 1000, false"
    })
    void onlyDestructiveSettingMustFollowTheCreationAndCannotOverride(String key, String value, boolean destructive) {
        RequestOrigin delayed = openConnection();
        UUID topicId = cluster.createTopic("events", 1);
        var change = new ControllerRequest.AlterTopicSettings(topicId, Map.of(key, value), List.of(), false);
        assertRefusedIf(destructive, delayed, change);

        RequestOrigin overriding = openOverridingConnection();
        assertAccepted(
                openConnection(), new ControllerRequest.AlterTopicSettings(topicId, Map.of(), List.of(key), false));
        assertRefusedIf(destructive, overriding, change);
    }

    @ParameterizedTest
    @CsvSource({"true, true, true", "false, false, true", "false, true, false"})
    void sameClientOverridesOnlyWithRemovalOfPermission(boolean present, boolean allowed, boolean refused) {
        List<Acl> acls = List.of(new Acl("User:alice", "*", 2, "events", false, 3, allowed));
        RequestOrigin delayed = openOverridingConnection();
        assertAccepted(openConnection(), new ControllerRequest.AlterAcls(acls, !present));

        assertRefusedIf(refused, delayed, new ControllerRequest.AlterAcls(acls, present));
    }

    @Test
    void refusesGrantThatFollowsRemovalWithoutMatch() {
        var grant =
                new ControllerRequest.AlterAcls(List.of(new Acl("User:alice", "*", 2, "events", false, 3, true)), true);
        RequestOrigin delayed = openOverridingConnection();
        assertAccepted(openConnection(), new ControllerRequest.AlterAcls(List.of(), false));

        assertRefused(delayed, grant);
        assertAccepted(openConnection(), grant);
    }

    @Test
    void eachNewControllerExecutesOnlyChangesThatPrecedeTheirDeadline() {
        UUID topicId = cluster.createTopic("events", 1);
        for (int index = 0; index < 3; index++) {
            RequestOrigin origin = openConnection(false, getBrokerTimeMs() + 9_000);
            int controllerId = cluster.getActiveId();
            cluster.simulation.getNode(controllerId).losePower();
            assertAccepted(origin, createRetentionChange(topicId, 1_000 + index));
            cluster.startController(controllerId);
            cluster.runForMs(2_000);
            assertDelayedChangeExpires(topicId);
        }
    }

    /** Cuts the active controller off from the others until one of them has replaced it. */
    private void isolateActiveController() {
        int controllerId = cluster.getActiveId();
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNetwork().partition(controllerId, id));
        cluster.waitUntil(() -> cluster.getActiveId() >= 0
                && !cluster.controllers.get(controllerId).isActive());
        cluster.simulation.getNetwork().unblockAllLinks();
    }

    private void assertDelayedChangeExpires(UUID topicId) {
        RequestOrigin origin = openConnection(false, getBrokerTimeMs() + 300);
        cluster.simulation.scheduleMs(
                400, cluster.simulation.getNetwork().suspendConnections(1, cluster.getActiveId()));

        assertThat(sendChange(origin, createRetentionChange(topicId, 5)))
                .isEqualTo(ControllerReply.Failure.reportExpiry());
        assertThat(cluster.getImage().findTopic(topicId).config().getRetentionMs())
                .isNotEqualTo(5);
    }

    private long getBrokerTimeMs() {
        return cluster.getBroker(1).loop.getMonotonicMs();
    }

    private RequestOrigin openConnection() {
        return openConnection(false, RequestOrigin.NO_DEADLINE);
    }

    private RequestOrigin openOverridingConnection() {
        return openConnection(true, RequestOrigin.NO_DEADLINE);
    }

    private RequestOrigin openConnection(boolean overridesSameClient, long deadlineMs) {
        cluster.runForMs(100);
        long imageIndex = cluster.getBroker(1).client.getImageIndexForNewConnection();
        return new RequestOrigin(nextConnectionId++, imageIndex, false, 1, overridesSameClient, 0, deadlineMs, false);
    }

    private void assertRefusedIf(boolean refused, RequestOrigin origin, ControllerRequest request) {
        if (refused) {
            assertRefused(origin, request);
        } else {
            assertAccepted(origin, request);
        }
    }

    private static ControllerRequest createRetentionChange(UUID topicId, long retentionMs) {
        return new ControllerRequest.AlterTopicSettings(
                topicId, Map.of("retention.ms", String.valueOf(retentionMs)), List.of(), false);
    }

    private ControllerRequest createRecordDeletion(UUID topicId, int partitionIndex) {
        PartitionId partitionId = new PartitionId(topicId, partitionIndex);
        return new ControllerRequest.DeleteRecords(
                partitionId, cluster.getPartition(partitionId).epoch(), 1);
    }

    private void assertAccepted(RequestOrigin origin, ControllerRequest request) {
        assertThat(sendChange(origin, request)).isEqualTo(new ControllerReply.Success());
    }

    private void assertRefused(RequestOrigin origin, ControllerRequest request) {
        assertThat(sendChange(origin, request))
                .hasFieldOrPropertyWithValue("error", ControllerError.CONFLICTING_CHANGE);
    }

    private ControllerReply sendChange(RequestOrigin origin, ControllerRequest request) {
        List<ControllerReply> replies = new ArrayList<>();
        cluster.getBroker(1).client.sendClientChange(request, origin, () -> false, 10_000, replies::add);
        cluster.waitUntil(() -> !replies.isEmpty());
        return replies.getFirst();
    }
}
