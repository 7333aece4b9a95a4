package io.epochlog.groups.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.ClassicMember;
import io.epochlog.groups.OwnershipSimulation;
import io.epochlog.groups.SimulatedClassicConsumer;
import io.epochlog.groups.SimulatedConsumer;
import io.epochlog.groups.SimulatedKip848Consumer;
import io.epochlog.testkit.ExpectedFailures;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Schedules in which Kafka's state machine alone leaves a subscribed partition with no owner, or with two. */
class PartitionOwnershipTest {
    private static final List<String> CHARGES = List.of("charges");

    private final OwnershipSimulation group = new OwnershipSimulation(1);

    @BeforeEach
    void createTopics() {
        group.addPartitions("charges", 6);
        group.addPartitions("refunds", 2);
    }

    @Test
    void assignsTopicThatRestartedStaticMemberAdds() {
        startClassicConsumer("host-1", CHARGES).stopProcess(true);
        startClassicConsumer("host-1", List.of("charges", "refunds"));

        group.assertExactlyOneOwnerAfterConvergence();
    }

    @Test
    void assignsPartitionsAddedWhileStaticLeaderRestarts() {
        startClassicConsumer("host-1", CHARGES).stopProcess(true);
        group.addPartitions("charges", 4);
        startClassicConsumer("host-1", CHARGES);

        group.assertExactlyOneOwnerAfterConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void assignsAddedPartitionsIfNoMemberKnowsThatItIsLeader(boolean failsOver) {
        startClassicConsumer("host-1", CHARGES).stopProcess(true);
        SimulatedClassicConsumer successor = new SimulatedClassicConsumer(group, "host-1", CHARGES);
        successor.joinVersion = 5;
        startConsumer(successor);
        group.addPartitions("charges", 4);
        if (failsOver) {
            group.fixture.failOver();
        }

        group.assertExactlyOneOwnerAfterConvergence();
    }

    /** The default of kafka-go. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void assignsUndeletedTopicIfLeaderWatchesNoPartitionCounts(boolean failsOver) {
        SimulatedClassicConsumer consumer = new SimulatedClassicConsumer(group, null, CHARGES);
        consumer.watchesPartitionCounts = false;
        group.runWhileHidden("charges", () -> startConsumer(consumer));
        if (failsOver) {
            group.fixture.failOver();
        }

        group.assertExactlyOneOwnerAfterConvergence();
    }

    /** kafka-go declares version 1, and omits that version's field. */
    @Test
    void rebalancesAfterUndeletionIfSubscriptionIsShorterThanItsVersion() {
        ClassicMember member = new ClassicMember(group.fixture, 1);
        member.subscriptionOverride =
                Utils.toArray(ConsumerProtocol.serializeSubscription(new Subscription(CHARGES), (short) 0));
        member.subscriptionOverride[1] = 1;
        member.assignor = _ -> List.of();

        group.runWhileHidden("charges", () -> group.fixture.awaitResponse(member.joinAndSync()));
        group.runForMs(1_000);

        assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    }

    /** The leader's Metadata comes from a broker that has not yet seen the undeletion. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void assignsUndeletedTopicThatLeaderOmitsAfterTheUndeletion() {
        Errors heartbeatError = ExpectedFailures.runSetUp(() -> {
            ClassicMember member = new ClassicMember(group.fixture, 1);
            member.topicNames = CHARGES;
            member.assignor = _ -> List.of();
            group.runWhileHidden("charges", () -> group.fixture.awaitResponse(member.joinAndSync()));
            group.runForMs(1_000);
            assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

            assertThat(group.fixture.awaitResponse(member.joinAndSync())).isEmpty();
            group.runForMs(20_000);
            Errors error = member.sendHeartbeat();
            assertThat(error).isIn(Errors.NONE, Errors.REBALANCE_IN_PROGRESS);
            return error;
        });

        assertThat(heartbeatError).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    }

    @Test
    void refusesAssignmentOfGenerationThatBeganBeforeUndeletion() {
        ClassicMember member = new ClassicMember(group.fixture, 9);
        member.topicNames = CHARGES;
        group.runWhileHidden("charges", () -> group.fixture.awaitResponse(member.sendJoin()));
        group.runForMs(1_000);

        var response = group.fixture.awaitResponse(member.sendSync(new JoinGroupResponseData()));

        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    }

    @Test
    void dropsRegexOfReplacedStaticMember() {
        SimulatedConsumer original = startKip848Consumer("host-1", List.of(".*"));
        startKip848Consumer("host-2", List.of("refunds"));
        startKip848Consumer("host-3", CHARGES);
        original.stopProcess(true);
        startKip848Consumer("host-1", List.of("refunds"));

        group.assertExactlyOneOwnerAfterConvergence();
    }

    @Test
    void dropsRegexWhoseRemovalWasInLostHeartbeat() {
        SimulatedConsumer consumer = startKip848Consumer(null, List.of(".*"));
        startKip848Consumer(null, CHARGES);
        group.messageLossProbability = 1;
        consumer.subscription = List.of("refunds");
        group.runForMs(4_000);
        group.messageLossProbability = 0;

        group.assertExactlyOneOwnerAfterConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withholdsPartitionsOfMemberInAssignmentCallback(boolean failsOver) {
        SimulatedConsumer slowConsumer = new SimulatedKip848Consumer(group, null, CHARGES);
        slowConsumer.processingDelayMs = () -> 10_000;
        startConsumer(slowConsumer);
        group.runForMs(8_000);
        SimulatedConsumer other = startKip848Consumer(null, CHARGES);
        if (failsOver) {
            group.fixture.failOver();
        }
        group.messageLossProbability = 1;
        group.runForMs(2_000);
        group.messageLossProbability = 0;

        group.assertExactlyOneOwnerAfterConvergence();
        assertThat(other.ownedPartitions).hasSize(3);
    }

    @Test
    void assignsAllPartitionsAfterStaticMemberReturnsAsClassic() {
        startKip848Consumer("host-1", CHARGES).stopProcess(true);
        startClassicConsumer("host-2", CHARGES);
        startClassicConsumer("host-1", CHARGES);

        group.assertExactlyOneOwnerAfterConvergence();
    }

    @ParameterizedTest
    @CsvSource({", false", ", true", "host-1, false", "host-1, true"})
    void withholdsPartitionsOfBusyMemberDuringMigrationToClassic(String instanceId, boolean failsOver) {
        startClassicConsumer(null, CHARGES).processingDelayMs = () -> 20_000;
        startKip848Consumer(instanceId, CHARGES).stopProcess(true);
        startClassicConsumer(instanceId, CHARGES);
        if (failsOver) {
            group.fixture.failOver();
        }

        group.assertExactlyOneOwnerAfterConvergence();
    }

    @Test
    void keepsMemberWhoseRebalanceTimeoutStartedBeforeTwoMigrations() {
        SimulatedConsumer busyConsumer = startClassicConsumer(null, CHARGES);
        busyConsumer.processingDelayMs = () -> 20_000;
        startKip848Consumer(null, CHARGES).stopProcess(true);
        group.runForMs(22_000);
        startKip848Consumer(null, CHARGES);

        group.assertExactlyOneOwnerAfterConvergence();
    }

    private SimulatedConsumer startClassicConsumer(String instanceId, List<String> subscription) {
        return startConsumer(new SimulatedClassicConsumer(group, instanceId, subscription));
    }

    private SimulatedConsumer startKip848Consumer(String instanceId, List<String> subscription) {
        return startConsumer(new SimulatedKip848Consumer(group, instanceId, subscription));
    }

    private SimulatedConsumer startConsumer(SimulatedConsumer consumer) {
        group.startConsumer(consumer);
        group.runForMs(3_000);
        return consumer;
    }
}
