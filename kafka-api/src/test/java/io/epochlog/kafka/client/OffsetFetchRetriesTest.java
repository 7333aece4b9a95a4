package io.epochlog.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition's result is its error and its offset. librdkafka asks again for one with offset -1000. */
final class OffsetFetchRetriesTest {
    private static final String RETRY = "UNSTABLE_OFFSET_COMMIT -1000";

    private final TestCluster cluster = new TestCluster();
    private final TestClient client = cluster.connectClient(1);
    private final OffsetFetchRequestGroup group = new OffsetFetchRequestGroup()
            .setGroupId("billing")
            .setTopics(List.of(new OffsetFetchRequestTopics().setName("events").setPartitionIndexes(List.of(0, 1))));

    @ParameterizedTest
    @CsvSource({"librdkafka, 7, -1000", "librdkafka, 9, -1000", "karafka, 9, -1000", "apache-kafka-java, 9, -1"})
    void unstableOffsetDiffersFromAbsentOffset(String softwareName, short version, long expectedOffset) {
        sendSoftwareName(softwareName);
        var absent = new OffsetFetchResponsePartitions().setCommittedOffset(-1);
        var unstable = absent.duplicate().setPartitionIndex(1).setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code());
        var topic = new OffsetFetchResponseTopics().setName("events").setPartitions(List.of(absent, unstable));

        var response = fetchOffsets(
                version, new OffsetFetchResponseGroup().setGroupId("billing").setTopics(List.of(topic)));

        assertThat(listResults(response)).containsExactly("NONE -1", "UNSTABLE_OFFSET_COMMIT " + expectedOffset);
    }

    @ParameterizedTest
    @CsvSource({
        "librdkafka, 7, COORDINATOR_LOAD_IN_PROGRESS, false, true",
        "librdkafka, 9, COORDINATOR_LOAD_IN_PROGRESS, false, true",
        "librdkafka, 7, NOT_COORDINATOR, true, true",
        "librdkafka, 9, COORDINATOR_NOT_AVAILABLE, true, true",
        "librdkafka, 9, GROUP_AUTHORIZATION_FAILED, true, false",
        "librdkafka, 6, COORDINATOR_LOAD_IN_PROGRESS, false, false",
        "apache-kafka-java, 9, COORDINATOR_LOAD_IN_PROGRESS, false, false"
    })
    void temporaryErrorOfGroupListsRequestedPartitions(
            String softwareName, short version, Errors error, boolean isMember, boolean expectsPartitions) {
        sendSoftwareName(softwareName);
        if (isMember) {
            callGroupApi(new HeartbeatRequestData(), (short) 3, new HeartbeatResponseData());
        }

        var response = fetchOffsets(version, OffsetFetchResponse.groupError(group, error, version));

        assertThat(response.errorCode()).isEqualTo(error.code());
        assertThat(listResults(response)).isEqualTo(expectsPartitions ? List.of(RETRY, RETRY) : List.of());
    }

    private void sendSoftwareName(String softwareName) {
        client.callApi(new ApiVersionsRequestData().setClientSoftwareName(softwareName), ApiVersionsResponseData.class);
    }

    private OffsetFetchResponseGroup fetchOffsets(short version, OffsetFetchResponseGroup coordinatorResponse) {
        OffsetFetchRequest request = OffsetFetchRequest.Builder.forTopicNames(
                        new OffsetFetchRequestData().setGroups(List.of(group)), false)
                .build(version);
        ApiMessage response = callGroupApi(
                request.data(),
                version,
                new OffsetFetchResponse.Builder(coordinatorResponse)
                        .build(version)
                        .data());
        var data = (OffsetFetchResponseData) response;
        // Kafka's conversion of an unbatched response drops the partitions if the group has an error.
        var converted = new OffsetFetchResponse(data.duplicate().setErrorCode((short) 0), version).group("billing");
        return data.groups().isEmpty() ? converted.setErrorCode(data.errorCode()) : converted;
    }

    private ApiMessage callGroupApi(ApiMessage request, short version, ApiMessage coordinatorResponse) {
        client.sendRequest(request, version);
        cluster.simulation.runForMs(10);
        cluster.getBroker(1)
                .runtime()
                .loop()
                .execute(() -> cluster.groupCallbacks.getLast().accept(coordinatorResponse));
        return client.receiveResponse(ApiMessage.class);
    }

    private static List<String> listResults(OffsetFetchResponseGroup response) {
        return response.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .map(partition -> Errors.forCode(partition.errorCode()).name() + " " + partition.committedOffset())
                .toList();
    }
}
