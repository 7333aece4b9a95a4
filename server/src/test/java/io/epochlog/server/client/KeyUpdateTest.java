package io.epochlog.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.server.LoopFixture;
import io.epochlog.server.config.ClientLimits;
import io.epochlog.server.loop.Transport;
import io.epochlog.server.monitoring.PrometheusMetrics;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes of keys on an open connection. A further handshake of the JDK is a key update in TLS 1.3, and a renegotiation in TLS 1.2. */
@Timeout(120)
class KeyUpdateTest {
    private static final ClientLimits LIMITS = new ClientLimits(1 << 10, 10, 1 << 20, 600_000, 600_000);
    private static final byte[] FRAME = {0, 0, 0, 8, 0, 0, 0, 0, 0, 0, 0, 0};

    /** The records of a response of 1 MiB. At its limit for one key, the JDK requests an update for each. */
    private static final int RECORD_COUNT = 64;

    private final LoopFixture fixture = new LoopFixture();

    @TempDir
    Path directory;

    @AfterEach
    void stopLoops() throws InterruptedException {
        fixture.stopLoops();
    }

    @ParameterizedTest
    @ValueSource(strings = {"auto", "jdk"})
    void answersAfterOneKeyUpdate(String provider) throws Exception {
        assertThat(isAnsweredAfterHandshakes(provider, "TLSv1.3", 1)).isTrue();
    }

    @Test
    void jdkProviderAnswersAfterConsecutiveKeyUpdates() throws Exception {
        assertThat(isAnsweredAfterHandshakes("jdk", "TLSv1.3", RECORD_COUNT)).isTrue();
    }

    /** BoringSSL allows 32. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void defaultProviderAnswersAfterConsecutiveKeyUpdates() throws Exception {
        assertThat(isAnsweredAfterHandshakes("auto", "TLSv1.3", RECORD_COUNT)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"auto", "jdk"})
    void closesClientThatTakesNoAnswersToKeyUpdates(String provider) throws Exception {
        try (SSLSocket socket = connectClient(provider, "TLSv1.3")) {
            // The answers exceed the kernel's socket buffers and maxBufferedBytes several times.
            assertThatThrownBy(() -> startHandshakes(socket, 1_000_000)).isInstanceOf(IOException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"auto", "jdk"})
    void refusesRenegotiation(String provider) throws Exception {
        assertThat(isAnsweredAfterHandshakes(provider, "TLSv1.2", 1)).isFalse();
    }

    private boolean isAnsweredAfterHandshakes(String provider, String protocol, int handshakeCount) throws Exception {
        SSLSocket socket = connectClient(provider, protocol);
        try (socket) {
            startHandshakes(socket, handshakeCount);
            return isAnswered(socket);
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns a connection that has had one response. */
    private SSLSocket connectClient(String provider, String protocol) throws Exception {
        SelfSignedTls tls = SelfSignedTls.createInDirectory(directory, provider);
        int port = new KafkaListener(
                        fixture.startLoop(Transport.NIO),
                        List.of(),
                        LIMITS,
                        new PrometheusMetrics(0),
                        connection -> new EchoSession(connection, _ -> {}))
                .bindPort(
                        LoopFixture.ANY_LOOPBACK_PORT,
                        tls.context(),
                        ClientListener.createDefault(SecuritySettings.DISABLED));
        SSLSocket socket = (SSLSocket) tls.socketFactory().createSocket();
        socket.setEnabledProtocols(new String[] {protocol});
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        if (!isAnswered(socket)) {
            throw new IOException("the first request was not answered");
        }
        return socket;
    }

    private static void startHandshakes(SSLSocket socket, int handshakeCount) throws IOException {
        for (int count = 0; count < handshakeCount; count++) {
            socket.startHandshake();
        }
    }

    private static boolean isAnswered(SSLSocket socket) throws IOException {
        socket.getOutputStream().write(FRAME);
        return Arrays.equals(socket.getInputStream().readNBytes(FRAME.length), FRAME);
    }
}
