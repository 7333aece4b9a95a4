package io.epochlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.security.QuotaEntity;
import io.epochlog.metadata.security.QuotaType;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The adaptations of group requests to particular clients. */
class GroupHandlerTest {
    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @CsvSource({"sarama, 0, -1", "sarama, 3, 3", "librdkafka, 0, 0"})
    void passesDefaultEpochOfSaramaAsNoEpoch(String softwareName, int sentEpoch, int expectedEpoch) {
        var partition = new OffsetCommitRequestPartition().setCommittedOffset(5).setCommittedLeaderEpoch(sentEpoch);
        connectClient(softwareName)
                .sendRequest(new OffsetCommitRequestData()
                        .setTopics(List.of(new OffsetCommitRequestTopic().setPartitions(List.of(partition)))));
        cluster.simulation.runForMs(10);

        var request = (OffsetCommitRequestData) cluster.groupRequests.getLast();
        assertThat(request.topics().getFirst().partitions().getFirst().committedLeaderEpoch())
                .isEqualTo(expectedEpoch);
    }

    /** sarama repeats the epoch that it has fetched, whatever it has read since. */
    @ParameterizedTest
    @CsvSource({"sarama, -1", "librdkafka, 3"})
    void passesNoEpochOfSaramaForExistingTopic(String softwareName, int expectedEpoch) {
        cluster.createTopic("events", 1);
        var partition = new OffsetCommitRequestPartition().setCommittedOffset(5).setCommittedLeaderEpoch(3);
        connectClient(softwareName)
                .sendRequest(
                        new OffsetCommitRequestData()
                                .setTopics(List.of(new OffsetCommitRequestTopic()
                                        .setName("events")
                                        .setPartitions(List.of(partition)))),
                        8);
        cluster.simulation.runForMs(10);

        var request = (OffsetCommitRequestData) cluster.groupRequests.getLast();
        assertThat(request.topics().getFirst().partitions().getFirst().committedLeaderEpoch())
                .isEqualTo(expectedEpoch);
    }

    @Test
    void passesDefaultEpochOfSaramaTransactionAsNoEpoch() {
        var partition = new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition().setCommittedLeaderEpoch(0);
        connectClient("sarama")
                .sendRequest(new TxnOffsetCommitRequestData()
                        .setTopics(List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                                .setPartitions(List.of(partition)))));
        cluster.simulation.runForMs(10);

        var request = (TxnOffsetCommitRequestData) cluster.groupRequests.getLast();
        assertThat(request.topics().getFirst().partitions().getFirst().committedLeaderEpoch())
                .isEqualTo(-1);
    }

    /** It requests Metadata after the disconnect, and so learns of a coordinator that has returned. */
    @ParameterizedTest
    @CsvSource({"librdkafka, NOT_COORDINATOR, true", "librdkafka, NONE, false", "other, NOT_COORDINATOR, false"})
    void disconnectsLibrdkafkaAfterListingThatLacksCoordinator(
            String softwareName, Errors error, boolean expectedClosed) {
        TestClient client = connectClient(softwareName);
        client.sendRequest(new ListGroupsRequestData(), 4);

        completeGroupRequest(new ListGroupsResponseData().setErrorCode(error.code()));

        assertThat(client.receiveResponse(ListGroupsResponseData.class).errorCode())
                .isEqualTo(error.code());
        cluster.simulation.runForMs(100);
        assertThat(client.closed).isEqualTo(expectedClosed);
    }

    @ParameterizedTest
    @CsvSource({"0, 5000", "1, 5000", "2, 5000", "3, 5000", "4, 5000", "5, 5000", "5, 0"})
    void serializesLargeListingInEachVersion(int version, int groupCount) {
        List<String> groupIds = IntStream.range(0, groupCount)
                .mapToObj(index -> "größe-der-gruppe-" + index)
                .toList();
        FakeLargeListing listing = new FakeLargeListing(groupIds);
        TestClient client = connectClient("apache-kafka-java");
        client.sendRequest(new ListGroupsRequestData(), version);

        completeGroupRequest(listing);

        assertThat(client.receiveResponse(ListGroupsResponseData.class).groups())
                .extracting(ListGroupsResponseData.ListedGroup::groupId)
                .isEqualTo(groupIds);
        assertThat(listing.released).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true", "5, true"})
    void largeListingNamesPauseOfRequestQuota(int version, boolean expectedPause) {
        TestClient client = connectClient("apache-kafka-java");
        cluster.controller.commitRecords(List.of(new MetadataRecord.PutQuotas(
                new QuotaEntity(QuotaEntity.Selector.ABSENT, QuotaEntity.Selector.selectName(client.clientId)),
                Map.of(QuotaType.REQUEST_PERCENTAGE.getKey(), "0.0001"))));
        cluster.simulation.runForMs(10);
        client.sendRequest(new ListGroupsRequestData(), version);

        completeGroupRequest(new FakeLargeListing(List.of("billing")));

        ListGroupsResponseData response = client.receiveResponse(ListGroupsResponseData.class);
        assertThat(response.throttleTimeMs() > 0).isEqualTo(expectedPause);
        assertThat(response.errorCode()).isZero();
        assertThat(response.groups()).hasSize(1);
    }

    /** sarama ignores the error code of a listing, and {@code rd_kafka_list_groups} overwrites it with that of a later response. */
    @ParameterizedTest
    @CsvSource({"sarama, 4", "librdkafka, 0"})
    void repeatsFailedListingUntilItSucceedsIfClientIgnoresErrors(String softwareName, int version) {
        TestClient client = connectClient(softwareName);
        client.sendRequest(new ListGroupsRequestData(), version);
        completeGroupRequest(new ListGroupsResponseData().setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code()));
        cluster.simulation.runForMs(1_000);
        assertThat(client.getResponseCount()).isZero();
        assertThat(cluster.groupRequests).hasSize(2);

        completeGroupRequest(new ListGroupsResponseData());

        assertThat(client.receiveResponse(ListGroupsResponseData.class).errorCode())
                .isZero();
    }

    /** A librdkafka consumer repeats the request after a disconnect, and never reads its partitions after these errors. */
    @ParameterizedTest
    @CsvSource({
        "librdkafka, 7, NOT_COORDINATOR, true, true",
        "librdkafka, 9, NOT_COORDINATOR, true, true",
        "librdkafka, 9, COORDINATOR_NOT_AVAILABLE, true, true",
        "librdkafka, 9, COORDINATOR_LOAD_IN_PROGRESS, true, false",
        "librdkafka, 9, NONE, true, false",
        "karafka, 9, NOT_COORDINATOR, true, true",
        "librdkafka, 9, NOT_COORDINATOR, false, true",
        "apache-kafka-java, 9, NOT_COORDINATOR, true, false"
    })
    void disconnectsLibrdkafkaConsumerWhoseOffsetFetchReachesNoCoordinator(
            String softwareName, int version, Errors error, boolean namesPartitions, boolean expectedClosed) {
        TestClient client = connectClient(softwareName);
        var request = new OffsetFetchRequestData();
        var response = new OffsetFetchResponseData();
        if (version < 8) {
            response.setErrorCode(error.code());
        } else {
            request.groups().add(new OffsetFetchRequestGroup().setTopics(namesPartitions ? List.of() : null));
            response.groups().add(new OffsetFetchResponseGroup().setErrorCode(error.code()));
        }

        client.sendRequest(request, version);
        completeGroupRequest(response);
        cluster.simulation.runForMs(10);

        assertThat(client.closed).isEqualTo(expectedClosed);
        assertThat(client.getResponseCount()).isEqualTo(expectedClosed ? 0 : 1);
    }

    /** The admin client of librdkafka 2.14 dereferences a null pointer when an OffsetFetch gets NOT_COORDINATOR. */
    @Test
    void withholdsNotCoordinatorFromLibrdkafkaThatFetchesAllOffsets() {
        TestClient client = connectClient("librdkafka");

        client.sendRequest(new OffsetFetchRequestData().setTopics(null), 7);
        completeGroupRequest(new OffsetFetchResponseData().setErrorCode(Errors.NOT_COORDINATOR.code()));
        cluster.simulation.runForMs(10);

        assertThat(client.getResponseCount()).isEqualTo(0);
    }

    /** A librdkafka consumer that closes during a rebalance disconnects 5 s after its LeaveGroup. */
    @Test
    void executesLeaveGroupThatIsQueuedAtADisconnect() {
        TestClient client = connectClient("librdkafka");
        client.sendRequest(new JoinGroupRequestData());
        client.sendRequest(new LeaveGroupRequestData().setMemberId("member"), 1);
        cluster.simulation.runForMs(10);

        client.close();
        completeGroupRequest(new JoinGroupResponseData());
        cluster.simulation.runForMs(10);

        assertThat(cluster.groupRequests.getLast().getClass()).isEqualTo(LeaveGroupRequestData.class);
    }

    /** The instance can have joined again since its client sent the request. */
    @Test
    void dropsQueuedLeaveGroupWithoutMemberIdAtADisconnect() {
        TestClient client = connectClient("apache-kafka-java");
        client.sendRequest(new JoinGroupRequestData());
        var member = new LeaveGroupRequestData.MemberIdentity().setGroupInstanceId("instance");
        client.sendRequest(new LeaveGroupRequestData().setMembers(List.of(member)), 3);
        cluster.simulation.runForMs(10);

        client.close();
        completeGroupRequest(new JoinGroupResponseData());
        cluster.simulation.runForMs(10);

        assertThat(cluster.groupRequests).singleElement().isInstanceOf(JoinGroupRequestData.class);
    }

    private void completeGroupRequest(ApiMessage response) {
        cluster.simulation.runForMs(10);
        cluster.getBroker(1)
                .runtime()
                .loop()
                .execute(() -> cluster.groupCallbacks.getLast().accept(response));
    }

    private TestClient connectClient(String softwareName) {
        TestClient client = cluster.connectClient(1);
        client.callApi(new ApiVersionsRequestData().setClientSoftwareName(softwareName), ApiVersionsResponseData.class);
        return client;
    }
}
