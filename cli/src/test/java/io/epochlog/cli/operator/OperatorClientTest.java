package io.epochlog.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.cli.common.CommandException;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.runtime.network.Endpoint;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.api.Test;

class OperatorClientTest {
    private static final OperatorRequest REQUEST = new OperatorRequest.DescribeTopic("events");

    @Test
    void exchangesFramesAndRefusesWrongCorrelationId() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                OperatorClient client = createClient(Duration.ofSeconds(30))) {
            CompletableFuture<Void> broker =
                    CompletableFuture.runAsync(() -> answerTwiceWithFirstCorrelationId(server));
            assertThat(client.sendRequest(getEndpoint(server), REQUEST))
                    .isEqualTo(new OperatorResponse.Failure(REQUEST.toString()));
            assertThatThrownBy(() -> client.sendRequest(getEndpoint(server), REQUEST))
                    .isInstanceOf(CommandException.class)
                    .hasMessageContaining("correlationId=2");
            broker.join();
        }
    }

    @Test
    void timesOutOnSilentBroker() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                OperatorClient client = createClient(Duration.ofMillis(100))) {
            assertThatThrownBy(() -> client.sendRequest(getEndpoint(server), REQUEST))
                    .isInstanceOf(CommandException.class)
                    .hasMessageContaining("timed out after 100 ms");
        }
    }

    private static void answerTwiceWithFirstCorrelationId(ServerSocket server) {
        try (Socket socket = server.accept()) {
            DataInputStream input = new DataInputStream(socket.getInputStream());
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            for (int count = 0; count < 2; count++) {
                ByteBuffer frame = ByteBuffer.wrap(input.readNBytes(input.readInt()));
                assertThat(new RequestHeaderData(new ByteBufferAccessor(frame), OperatorProtocol.REQUEST_HEADER_VERSION)
                                .requestApiKey())
                        .isEqualTo(OperatorProtocol.API_KEY);
                ByteBuffer body = OperatorProtocol.RESPONSE_CODEC.encode(new OperatorResponse.Failure(
                        OperatorProtocol.REQUEST_CODEC.decode(frame).toString()));
                output.writeInt(Integer.BYTES + body.remaining());
                output.writeInt(1);
                output.write(MessageUtil.byteBufferToArray(body));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Endpoint getEndpoint(ServerSocket server) {
        return new Endpoint(server.getInetAddress().getHostAddress(), server.getLocalPort());
    }

    private static OperatorClient createClient(Duration timeout) {
        return new OperatorClient(new Properties(), timeout);
    }
}
