package io.epochlog.kafka.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Since;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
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
    void responseOfALaterVersionBecomesAFailure() {
        for (OperatorResponse response :
                List.of(new OperatorResponse.RecordChecksum(0, 0, 0, 0, 0, 0), new OperatorResponse.Compacting(0))) {
            assertThat(OperatorProtocol.RESPONSE_CODEC.decode(
                            OperatorProtocol.encodeResponse(response, FeatureVersion.V1), FeatureVersion.V1))
                    .isEqualTo(OperatorProtocol.createVersionFailure(FeatureVersion.V1, FeatureVersion.V4));
        }
    }

    /** Decodes the response as release 0.1.0 does. */
    private OperatorResponse callAsClient(String clientId) {
        client.sendFrame(ByteBuffer.allocate(100)
                .putShort(OperatorProtocol.API_KEY)
                .putShort((short) 0)
                .putInt(1)
                .putShort((short) clientId.length())
                .put(clientId.getBytes(StandardCharsets.UTF_8))
                .put(OperatorProtocol.REQUEST_CODEC.encode(REQUEST))
                .flip());
        ByteBuffer response = client.receiveFrame();
        assertThat(response.getInt()).isEqualTo(1);
        return OperatorProtocol.RESPONSE_CODEC.decode(response, FeatureVersion.V1);
    }
}
