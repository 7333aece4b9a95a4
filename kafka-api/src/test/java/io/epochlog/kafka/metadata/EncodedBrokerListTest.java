package io.epochlog.kafka.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.runtime.network.Endpoint;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EncodedBrokerListTest {
    @ParameterizedTest
    @CsvSource({"0, 0", "3, 1", "3, 126", "200, 127"})
    void equalsKafkasEncodingInEveryVersion(int brokerCount, int topicCount) {
        Endpoint endpoint = new Endpoint("host", 1);
        List<BrokerState> brokers = IntStream.range(0, brokerCount)
                .mapToObj(brokerId -> new BrokerState(
                        new BrokerIncarnation(brokerId, 1),
                        new BrokerProfile(endpoint, endpoint, "a", "host"),
                        true,
                        false))
                .toList();
        for (short version : ApiKeys.METADATA.allVersions()) {
            MetadataResponseData expected =
                    new MetadataResponseData().setClusterId("cluster").setControllerId(2);
            for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
                expected.brokers()
                        .add(new MetadataResponseBroker()
                                .setNodeId(brokerId)
                                .setHost("host")
                                .setPort(1)
                                .setRack("a"));
            }
            MetadataResponseData actual = new EncodedBrokerList(
                            brokers, BrokerProfile.DEFAULT_LISTENER, "cluster", 2, version)
                    .createResponse();

            assertThat(encodeResponse(actual, topicCount, version))
                    .as("version=%d", version)
                    .isEqualTo(encodeResponse(expected, topicCount, version));
        }
    }

    private static ByteBuffer encodeResponse(MetadataResponseData response, int topicCount, short version) {
        response.setThrottleTimeMs(5).setErrorCode((short) 6);
        if (version >= 8 && version <= 10) {
            response.setClusterAuthorizedOperations(7);
        }
        for (int index = 0; index < topicCount; index++) {
            response.topics().add(new MetadataResponseTopic().setName("t" + index));
        }
        ByteBuffer bytes = MessageUtil.toByteBufferAccessor(response, version).buffer();
        assertThat(bytes.remaining()).isEqualTo(bytes.capacity());
        return bytes;
    }
}
