package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.epochlog.metadata.control.ControllerRequest;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** ListGroups for clients that ask only some brokers, or ask them before and after a coordinator's move. */
final class GroupListingTest {
    private final ClusterScenario scenario = new ClusterScenario();
    private int coordinatorId;

    @BeforeEach
    void createGroup() {
        scenario.connectClient(A).findCoordinatorId();
        scenario.runForMs(2_000);
        coordinatorId = scenario.connectClient(A).findCoordinatorId();
        assertThat(scenario.connectClient(coordinatorId).commitGroupOffset(0)).isEqualTo("committed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"apache-kafka-java", "kafka-python-2.3.0"})
    void eachBrokerListsAllGroupsOrFailsWhileCoordinatorIsReplaced(String softwareName) {
        List<String> results = new ArrayList<>();
        for (int round = 0; round < 100; round++) {
            if (round == 1) {
                scenario.getNode(coordinatorId).pause();
            }
            results.add(listGroups((coordinatorId + 1) % 3, softwareName));
            results.add(listGroups((coordinatorId + 2) % 3, softwareName));
            scenario.runForMs(20);
        }

        assertThat(results)
                .startsWith("[billing]", "[billing]", "COORDINATOR_LOAD_IN_PROGRESS")
                .endsWith("[billing]", "[billing]")
                .isSubsetOf("[billing]", "COORDINATOR_LOAD_IN_PROGRESS", "COORDINATOR_NOT_AVAILABLE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"librdkafka", "sarama", "kafka-python-3.0.0"})
    void otherClientsGetEachGroupOnlyFromItsCoordinator(String softwareName) {
        assertThat(listGroupsConcurrently(softwareName, A, B, C)).containsExactlyInAnyOrder("[billing]", "[]", "[]");

        moveCoordinator(true);
        scenario.runForMs(30_000);

        assertThat(listGroupsConcurrently(softwareName, A, B, C)).containsExactlyInAnyOrder("[billing]", "[]", "[]");
    }

    /**
     * A simulated task takes no time, so its allocation stands for its work. A task that decodes or serializes all these groups
     * allocates over 1,000 bytes for each.
     */
    @Test
    void noTaskDecodesOrSerializesAllGroupsOfLargeListing() {
        int groupCount = 40_001;
        createGroups(groupCount);
        KafkaTestClient client = connectClient((coordinatorId + 1) % 3, "apache-kafka-java");
        client.sendRequest(new ListGroupsRequestData(), 5);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long[] allocatedBytes = {threads.getCurrentThreadAllocatedBytes()};
        LongSummaryStatistics taskBytes = new LongSummaryStatistics();
        scenario.simulation.addStepHook(() -> {
            taskBytes.accept(threads.getCurrentThreadAllocatedBytes() - allocatedBytes[0]);
            allocatedBytes[0] = threads.getCurrentThreadAllocatedBytes();
        });

        scenario.runForMs(1_000);

        assertThat(taskBytes.getMax()).isBetween(1L, 300L * groupCount);
        assertThat(receiveListing(client).split(", ")).doesNotHaveDuplicates().hasSize(groupCount);
    }

    /** The result includes the group "billing". */
    private void createGroups(int groupCount) {
        KafkaTestClient committer = scenario.connectClient(coordinatorId);
        for (int index = 1; index < groupCount; index++) {
            committer.sendRequest(
                    new OffsetCommitRequestData()
                            .setGroupId("group-" + index)
                            .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                                    .setName(Scenario.TOPIC_NAME)
                                    .setPartitions(
                                            List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition())))),
                    8);
            for (int count = 0; index % 100 == 0 && count < 100; count++) {
                committer.receiveResult(OffsetCommitResponseData.class, _ -> "");
            }
        }
    }

    @Test
    void sequentialListingSucceedsWithoutAMove() {
        assertThat(List.of(A, B, C))
                .extracting(brokerId -> listGroups(brokerId, "kafka-python-3.0.0"))
                .containsExactlyInAnyOrder("[billing]", "[]", "[]");
    }

    /** The other brokers have answered before the move, or the client does not know the next coordinator. */
    @ParameterizedTest
    @CsvSource({
        "librdkafka, false, NOT_COORDINATOR",
        "librdkafka, true, NOT_COORDINATOR",
        "kafka-python-3.0.0, true, NOT_COORDINATOR",
        "sarama, false, [billing]",
        "sarama, true, [billing]"
    })
    void lateRequestAtPreviousCoordinatorCompletesOrFailsListing(
            String softwareName, boolean restarts, String expectedResult) {
        moveCoordinator(restarts);
        scenario.runForMs(30_000);

        assertThat(listGroups(coordinatorId, softwareName)).isEqualTo(expectedResult);
        scenario.runForMs(630_000);
        assertThat(listGroups(coordinatorId, softwareName)).isEqualTo(expectedResult);
        scenario.runForMs(70_000);
        assertThat(listGroups(coordinatorId, softwareName)).isEqualTo("[]");
    }

    @ParameterizedTest
    @CsvSource({"librdkafka, NOT_COORDINATOR", "sarama, [billing]"})
    void earlierListingOrOtherClientDoesNotConcealThatCoordinatorWasNotAsked(
            String softwareName, String expectedResult) {
        assertThat(listGroups(coordinatorId, softwareName)).isEqualTo("[billing]");
        scenario.runForMs(4_000);
        assertThat(listGroups(coordinatorId, "other")).isEqualTo("[billing]");

        assertThat(listGroups((coordinatorId + 1) % 3, softwareName)).isEqualTo(expectedResult);
    }

    /** It stops at a refusal, and would never reach the coordinator. */
    @Test
    void refusesOnlyFirstListingOfClientThatMayAskBrokersSequentially() {
        moveCoordinator(false);
        scenario.runForMs(30_000);
        KafkaTestClient client = connectClient(coordinatorId, "kafka-python-3.0.0");

        assertThat(List.of(listGroups(client), listGroups(client))).containsOnly("NOT_COORDINATOR");
        scenario.runForMs(2_000);
        assertThat(listGroups(client)).isEqualTo("[]");
    }

    /** The previous coordinator cannot tell whether the client will still ask the next one. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void firstSequentialListingAfterMoveSucceeds() {
        List<String> listings = Scenario.runSetUp(() -> {
            moveCoordinator(false);
            scenario.runForMs(30_000);
            return IntStream.range(0, 3)
                    .mapToObj(index -> listGroups((coordinatorId + index) % 3, "kafka-python-3.0.0"))
                    .toList();
        });

        assertThat(listings).containsExactlyInAnyOrder("[billing]", "[]", "[]");
    }

    /** Its list of brokers lacks the coordinator. */
    @Test
    void listingOfAnotherHostWithTheSameClientIdDoesNotCompletePartialListing() {
        assertThat(listGroupsConcurrently("librdkafka", A, B, C)).contains("[billing]");
        KafkaTestClient otherHost = connectClient((coordinatorId + 1) % 3, "librdkafka");
        otherHost.address = InetAddress.ofLiteral("127.0.1.1");

        assertThat(listGroupsConcurrently(List.of(otherHost))).containsExactly("NOT_COORDINATOR");
    }

    /** A listing is recognized by its source address and client ID, and many processes share the default ID. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void librdkafkaListsThroughProxyThatHasAnotherAddressAtEachBroker() {
        List<String> listings = Scenario.runSetUp(() -> {
            List<KafkaTestClient> clients = new ArrayList<>();
            for (int brokerId : List.of(A, B, C)) {
                clients.add(connectClient(brokerId, "librdkafka"));
                clients.getLast().address = InetAddress.ofLiteral("127.0.1." + brokerId);
            }
            return listGroupsConcurrently(clients);
        });

        assertThat(listings).containsExactlyInAnyOrder("[billing]", "[]", "[]");
    }

    private List<String> listGroupsConcurrently(String softwareName, int... brokerIds) {
        return listGroupsConcurrently(Arrays.stream(brokerIds)
                .mapToObj(brokerId -> connectClient(brokerId, softwareName))
                .toList());
    }

    private static List<String> listGroupsConcurrently(List<KafkaTestClient> clients) {
        clients.forEach(client -> client.sendRequest(new ListGroupsRequestData(), 5));
        return clients.stream().map(GroupListingTest::receiveListing).toList();
    }

    private void moveCoordinator(boolean restarts) {
        int otherId = (coordinatorId + 1) % 3;
        if (restarts) {
            scenario.getNode(coordinatorId).kill();
            scenario.runForMs(3_000);
        }
        scenario.callController(otherId, new ControllerRequest.SetDraining(coordinatorId, true));
        if (restarts) {
            scenario.startBrokers(coordinatorId);
        }
    }

    private KafkaTestClient connectClient(int brokerId, String softwareName) {
        KafkaTestClient client = scenario.connectClient(brokerId);
        client.clientId = softwareName;
        client.sendSoftwareName(softwareName);
        return client;
    }

    private String listGroups(int brokerId, String softwareName) {
        KafkaTestClient client = connectClient(brokerId, softwareName);
        String result = listGroups(client);
        client.close();
        return result;
    }

    private static String listGroups(KafkaTestClient client) {
        client.sendRequest(new ListGroupsRequestData(), 5);
        return receiveListing(client);
    }

    private static String receiveListing(KafkaTestClient client) {
        return client.receiveResult(ListGroupsResponseData.class, GroupListingTest::formatListing);
    }

    private static String formatListing(ListGroupsResponseData response) {
        return response.errorCode() != 0
                ? Errors.forCode(response.errorCode()).name()
                : response.groups().stream()
                        .map(ListGroupsResponseData.ListedGroup::groupId)
                        .toList()
                        .toString();
    }
}
