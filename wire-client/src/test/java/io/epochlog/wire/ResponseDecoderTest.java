package io.epochlog.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.junit.jupiter.api.Test;

class ResponseDecoderTest {
    private final ResponseDecoder decoder = EncodedRequest.encodeRequest(new HeartbeatRequestData(), 0, "test", 7)
            .decoder();

    @Test
    void decodesResponseToItsRequest() {
        assertThat(decoder.decodeResponse(ByteBuffer.wrap(new byte[] {0, 0, 0, 7, 0, 27})))
                .isEqualTo(new HeartbeatResponseData().setErrorCode((short) 27));
    }

    @Test
    void rejectsOtherCorrelationIdAndTrailingBytes() {
        assertThatThrownBy(() -> decoder.decodeResponse(ByteBuffer.wrap(new byte[] {0, 0, 0, 8, 0, 27})))
                .hasMessageContaining("has correlationId=8");
        assertThatThrownBy(() -> decoder.decodeResponse(ByteBuffer.wrap(new byte[] {0, 0, 0, 7, 0, 27, 0})))
                .hasMessageContaining("1 trailing bytes");
    }
}
