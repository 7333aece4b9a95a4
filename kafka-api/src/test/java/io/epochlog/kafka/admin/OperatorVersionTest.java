package io.epochlog.kafka.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Release;
import io.epochlog.runtime.codec.Since;
import io.epochlog.storage.api.LogCompaction;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The version in which operator responses are encoded. */
class OperatorVersionTest {
    private static final OperatorRequest REQUEST = new OperatorRequest.DescribeCluster();

    private final TestCluster cluster = new TestCluster();
    private final TestClient client = cluster.connectClient(1);

    @BeforeEach
    void markBrokerSlow() {
        cluster.controller.commitRecords(List.of(new MetadataRecord.PutBroker(
                cluster.controller.getImage().findBroker(2).withSlow(true))));
    }

    @Test
    void everyRequestExistsInTheVersionInWhichRequestsAreEncoded() {
        assertThat(OperatorRequest.class.getPermittedSubclasses())
                .noneMatch(type -> type.isAnnotationPresent(Since.class))
                .flatExtracting(type -> List.of(type.getRecordComponents()))
                .noneMatch(component -> component.isAnnotationPresent(Since.class));
    }

    @Test
    void currentClientReceivesTheFieldsOfTheLatestVersion() {
        assertThat(((OperatorResponse.Cluster) client.callOperator(REQUEST)).brokers())
                .extracting(BrokerState::slow)
                .containsExactly(false, true, false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"epochlog-cli", "", "cli;version=0", "cli;version=x", "cli;version=99999999999"})
    void clientWithoutAValidVersionReceivesTheFirst(String clientId) {
        assertThat(((OperatorResponse.Cluster) callAsClient(clientId)).brokers())
                .extracting(BrokerState::slow)
                .containsExactly(false, false, false);
    }

    @Test
    void laterClientReceivesTheBrokersVersion() {
        assertThat(((OperatorResponse.Versioned) callAsClient("cli;version=999")).version())
                .isEqualTo(FeatureVersion.LATEST);
    }

    @Test
    void earlierCommandGetsAFailureForACompactedRange() {
        Topic topic = cluster.createTopic("table", 1);
        client.produceRecords(topic, 0, 0, 1, 10);
        cluster.getBroker(1).store().raiseFeatureVersion(FeatureVersion.V4);
        LogCompaction compaction = cluster.findLog(topic, 0, 1).getCompaction();
        compaction.setState(compaction.getState().raisePoint(1));

        assertRefused(
                "epochlog-cli", new OperatorRequest.ChecksumRange(new PartitionId(topic.id(), 0), 0, 1, 1_000), 4);
    }

    @Test
    void commandWithoutAVersionCannotInspectAClusterAtFeatureVersion4() {
        cluster.controller.commitRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
        cluster.simulation.runForMs(10);

        assertRefused("epochlog-cli", REQUEST, 4);
        assertThat(callAsClient("epochlog-cli;version=4", REQUEST)).isInstanceOf(OperatorResponse.Cluster.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"epochlog-cli", "epochlog-cli;version=4"})
    void earlierCommandCannotReadQuarantines(String clientId) {
        assertRefused(clientId, new OperatorRequest.ListQuarantineFiles(), 5);
    }

    @Test
    void earlierCommandCannotFinalizeAnUpgrade() {
        assertRefused("epochlog-cli;version=4", new OperatorRequest.FinalizeUpgrade(), FeatureVersion.LATEST);
        assertThat(cluster.controller.requests).noneMatch(ControllerRequest.FinalizeUpgrade.class::isInstance);
    }

    @Test
    void earlierCommandGetsOnlyThePreviewOfAChangeThatDeletesNothing() {
        cluster.createTopic("events", 1, Map.of("retention.ms", "5000"));
        String clientId = "epochlog-cli;version=4";

        assertRefused(
                clientId, new OperatorRequest.PreviewSettings("events", Map.of("retention.ms", "1"), List.of()), 5);
        assertThat(callAsClient(
                        clientId,
                        new OperatorRequest.PreviewSettings("events", Map.of("retention.ms", "-1"), List.of())))
                .isInstanceOf(OperatorResponse.Deletions.class);
    }

    private void assertRefused(String clientId, OperatorRequest request, int requiredVersion) {
        assertThat(callAsClient(clientId, request))
                .isInstanceOfSatisfying(
                        OperatorResponse.Failure.class,
                        failure -> assertThat(failure.message())
                                .contains("needs version=" + requiredVersion, Release.VERSION));
    }

    private OperatorResponse callAsClient(String clientId, OperatorRequest request) {
        OperatorResponse response = exchangeFrames(clientId, request);
        return response instanceof OperatorResponse.Versioned(int version, ByteBuffer body)
                ? OperatorProtocol.RESPONSE_CODEC.decode(body, version)
                : response;
    }

    private OperatorResponse callAsClient(String clientId) {
        return exchangeFrames(clientId, REQUEST);
    }

    /** Decodes the response as release 0.1.0 does. */
    private OperatorResponse exchangeFrames(String clientId, OperatorRequest request) {
        client.sendFrame(ByteBuffer.allocate(100)
                .putShort(OperatorProtocol.API_KEY)
                .putShort((short) 0)
                .putInt(1)
                .putShort((short) clientId.length())
                .put(clientId.getBytes(StandardCharsets.UTF_8))
                .put(OperatorProtocol.REQUEST_CODEC.encode(request))
                .flip());
        ByteBuffer response = client.receiveFrame();
        assertThat(response.getInt()).isEqualTo(1);
        return OperatorProtocol.RESPONSE_CODEC.decode(response, FeatureVersion.V1);
    }
}
