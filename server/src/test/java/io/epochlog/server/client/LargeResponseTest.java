package io.epochlog.server.client;

import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.server.LoopFixture;
import io.epochlog.server.config.ClientLimits;
import io.epochlog.server.loop.Transport;
import io.epochlog.server.monitoring.PrometheusMetrics;
import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LargeResponseTest {
    private static final int RESPONSE_BYTES = 31 << 20;

    private final LoopFixture fixture = new LoopFixture();

    @AfterEach
    void stopLoops() throws Exception {
        fixture.stopLoops();
    }

    /** The JoinGroup response of a classic group's leader holds all subscriptions. Without it, the group never forms. */
    @Test
    void sendsResponseAboveOneNetworkThreadsShareOfBufferLimit() throws Exception {
        Transport transport = LoopFixture.listTransports().findFirst().orElseThrow();
        BlockingQueue<Object> events = new LinkedBlockingQueue<>();
        KafkaListener listener = new KafkaListener(
                fixture.startLoop(transport),
                Stream.generate(() -> fixture.startLoop(transport)).limit(4).toList(),
                new ClientLimits(1 << 20, 100, 64 << 20, 600_000, 600_000),
                new PrometheusMetrics(0),
                link -> new EchoSession(link, events::add));

        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                listener.bindPort(
                        LoopFixture.ANY_LOOPBACK_PORT,
                        null,
                        ClientListener.createDefault(SecuritySettings.DISABLED)))) {
            socket.setSoTimeout(LoopFixture.TIMEOUT_MS);
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(8)
                            .putInt(Integer.BYTES)
                            .putInt(RESPONSE_BYTES)
                            .array());
            LoopFixture.takeNext(events);
            new DataInputStream(socket.getInputStream()).skipNBytes(RESPONSE_BYTES);
        }
    }
}
