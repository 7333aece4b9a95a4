package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.CertificateAuthority;
import io.epochlog.launcher.ClusterSecurity;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.LogFiles;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.wire.BlockingConnection;
import io.epochlog.wire.EncodedRequest;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Misbehaving connections to the ports of a secure cluster whose nodes have a heap of 160 MiB. */
@Tag("long")
class SecurePortsTest {
    private static final int MAX_CONNECTIONS = 100;
    private static final int MIB = 1 << 20;
    private static final int PEER_MAGIC = 0x45504F43;

    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture(ClusterSpec.DEFAULTS
            .withControllerCount(1)
            .withJvmOptions(List.of("-Xms160m", "-Xmx160m", "-Xmn32m", "-XX:MaxDirectMemorySize=256m"))
            .withSettings(ClusterSecurity.createSettings())
            .withSettings(Map.of(
                    "client.max.connections",
                    "" + MAX_CONNECTIONS,
                    "peer.max.connections",
                    "" + MAX_CONNECTIONS,
                    "client.max.request.bytes",
                    "" + 8 * MIB,
                    "client.max.buffered.bytes",
                    "" + 32 * MIB,
                    "client.transfer.timeout.ms",
                    "10000",
                    "network.threads",
                    "1",
                    "storage.checkpoint.interval.bytes",
                    "" + 16 * MIB,
                    "storage.cache.bytes",
                    "" + 32 * MIB)));

    private final LocalCluster cluster = FIXTURE.getCluster();
    private final ClusterSecurity security = cluster.getSecurity();
    private final NodeSpec broker = cluster.getNode(0);
    private final int kafkaPort = Objects.requireNonNull(broker.kafkaPort());
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void acceptsPeerOnlyWithCertificateOfItsNodeId() throws Exception {
        for (NodeSpec node : List.of(broker, cluster.getControllers().getFirst())) {
            int port = node.peerPort();
            SSLContext nodeOne = createContext(security.getNodeCertificateFile(1), "peer-ca.pem");
            assertThat(isPeerAccepted(connectTls(nodeOne, port), 1, node)).isTrue();
            assertThat(isPeerAccepted(connectTls(nodeOne, port), 2, node)).isFalse();
            assertThat(isPeerAccepted(
                            connectTls(createContext(security.getAdminCertificateFile(), "peer-ca.pem"), port),
                            1,
                            node))
                    .isFalse();
            assertThat(isPeerAccepted(connectTls(createContext(null, "peer-ca.pem"), port), 1, node))
                    .isFalse();
            assertThat(isPeerAccepted(connect(port), 1, node)).isFalse();

            // The authority has the trusted one's name, so that the JDK presents the certificate.
            Path forged = cluster.getDirectory().root().resolve("forged.pem");
            new CertificateAuthority("epochlog nodes").issueCertificate("epochlog-node-1", List.of(), forged);
            assertThat(isPeerAccepted(connectTls(createContext(forged, "peer-ca.pem"), port), 1, node))
                    .isFalse();
        }
    }

    @Test
    void silentConnectionsDoNotLockOutClientsOrPeers() throws Exception {
        for (int index = 0; index < 3 * MAX_CONNECTIONS; index++) {
            connect(kafkaPort);
            connect(broker.peerPort());
        }
        assertThat(isPeerAccepted(
                        connectTls(createContext(security.getNodeCertificateFile(1), "peer-ca.pem"), broker.peerPort()),
                        1,
                        broker))
                .isTrue();
        checkRoundTrip("silent");
        waitForLogText("it has not authenticated, and client.max.connections=100", "peer.max.connections=100");
        for (Socket socket : sockets.subList(0, 6 * MAX_CONNECTIONS)) {
            assertThat(isClosedByNode(socket)).isTrue();
        }
    }

    @Test
    void closesUnauthenticatedConnectionThatAnnouncesLargeRequestOrKeepsTalking() throws Exception {
        SSLContext anonymous = createContext(null, "ca.pem");
        Socket large = connectTls(anonymous, kafkaPort);
        large.setSoTimeout(5_000);
        large.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES).putInt(8 * 1024 + 1).array());
        assertThat(isClosedByNode(large)).isTrue();

        Socket talker = connectTls(anonymous, kafkaPort);
        assertThat(isAnswered(talker, new ApiVersionsRequest.Builder().build((short) 0)))
                .isTrue();
        assertThat(Polling.waitUntil(
                        StockClients.TIMEOUT,
                        () -> !isAnswered(talker, new ApiVersionsRequest.Builder().build((short) 0))))
                .isTrue();
    }

    @Test
    void staysWithinHeapWhileClientsHoldIncompleteAndOversizedRequests() throws Exception {
        SSLContext admin = createContext(security.getAdminCertificateFile(), "ca.pem");
        byte[] incomplete = ByteBuffer.allocate(8 * MIB).putInt(8 * MIB).array();
        for (int index = 0; index < 40; index++) {
            connectTls(admin, kafkaPort).getOutputStream().write(incomplete);
        }
        // Each name takes two bytes on the wire and hundreds on the heap.
        Socket wide = connectTls(admin, kafkaPort);
        DescribeGroupsRequestData groups = new DescribeGroupsRequestData().setGroups(Collections.nCopies(900_000, "g"));
        assertThat(isAnswered(wide, new DescribeGroupsRequest.Builder(groups).build()))
                .isFalse();

        checkRoundTrip("memory");
        waitForLogText("client.max.request.entries=50000");
    }

    /** Each byte is one read. If each kept its read buffer, they would exceed the direct memory. */
    @Test
    void survivesTlsRecordsThatArriveOneByteAtATime() throws Exception {
        for (int port : new int[] {kafkaPort, broker.peerPort()}) {
            List<Socket> senders = new ArrayList<>();
            for (int index = 0; index < MAX_CONNECTIONS / 2; index++) {
                senders.add(connect(port));
                senders.getLast().setTcpNoDelay(true);
                senders.getLast().getOutputStream().write(new byte[] {22, 3, 1, 0x40, 0});
            }
            for (int count = 0; count < 2_000; count++) {
                senders.removeIf(socket -> !trySendByte(socket));
                Thread.sleep(1);
            }
            closeSockets();
        }
        checkRoundTrip("fragmented");
        assertThat(isAnswered(
                        connectTls(createContext(null, "ca.pem"), kafkaPort),
                        new ApiVersionsRequest.Builder().build((short) 0)))
                .isTrue();
    }

    @Test
    void countsUntrustedCertificateAsAuthenticationFailure() throws Exception {
        Path forged = cluster.getDirectory().root().resolve("forged-client.pem");
        new CertificateAuthority("epochlog clients").issueCertificate(ClusterSecurity.ADMIN_NAME, List.of(), forged);
        double previousCount = FIXTURE.readMetric(broker.id(), "kafka_authentication_failures_total");

        assertThat(isAnswered(
                        connectTls(createContext(forged, "ca.pem"), kafkaPort),
                        new ApiVersionsRequest.Builder().build((short) 0)))
                .isFalse();

        assertThat(Polling.waitUntil(
                        StockClients.TIMEOUT,
                        () -> FIXTURE.readMetric(broker.id(), "kafka_authentication_failures_total") > previousCount))
                .isTrue();
    }

    @Test
    void closesConsumersThatTakeNoResponses() throws Exception {
        checkRoundTrip("unread");
        FetchRequestData fetch = new FetchRequestData()
                .setMinBytes(1)
                .setTopics(List.of(new FetchTopic()
                        .setTopic("unread")
                        .setPartitions(IntStream.range(0, 6)
                                .mapToObj(index ->
                                        new FetchPartition().setPartition(index).setPartitionMaxBytes(MIB))
                                .toList())));
        byte[] frame = encodeFrame(new FetchRequest(fetch, (short) 12));
        // One write, because the broker may close the connection as soon as it holds responses.
        ByteBuffer frames = ByteBuffer.allocate(30 * frame.length);
        while (frames.hasRemaining()) {
            frames.put(frame);
        }
        SSLContext admin = createContext(security.getAdminCertificateFile(), "ca.pem");
        for (int index = 0; index < 60; index++) {
            connectTls(admin, kafkaPort).getOutputStream().write(frames.array());
        }

        checkRoundTrip("after-unread");
        assertThat(Polling.waitUntil(
                        StockClients.TIMEOUT, () -> FIXTURE.readMetric(broker.id(), "client_connections") == 0))
                .isTrue();
    }

    @Test
    void closesConnectionsAndRefusesResumedSessionsAfterCertificateExpires() throws Exception {
        Map<String, CertificateAuthority> authorities = Map.of(
                "ca.pem",
                new CertificateAuthority("short-lived clients"),
                "peer-ca.pem",
                new CertificateAuthority("short-lived nodes"));
        Path file = cluster.getDirectory().root().resolve("short-lived.pem");
        for (var authority : authorities.entrySet()) {
            authority.getValue().writeCertificate(file);
            Files.writeString(
                    security.getAuthorityFile().resolveSibling(authority.getKey()),
                    Files.readString(file),
                    StandardOpenOption.APPEND);
        }
        cluster.restartNode(broker.id());
        cluster.waitUntilHealthy();
        Duration validity = Duration.ofSeconds(8);
        authorities.get("ca.pem").issueCertificate(ClusterSecurity.ADMIN_NAME, List.of(), validity, file);
        Map<String, SSLContext> clientsByProtocol =
                Map.of("TLSv1.2", createContext(file, "ca.pem"), "TLSv1.3", createContext(file, "ca.pem"));
        authorities.get("peer-ca.pem").issueCertificate("epochlog-node-1", List.of(), validity, file);
        SSLContext peer = createContext(file, "peer-ca.pem");

        assertThat(listAcceptances(clientsByProtocol, peer)).containsExactly(true, true, true);
        Socket openSocket = connectTls(Objects.requireNonNull(clientsByProtocol.get("TLSv1.3")), kafkaPort);
        assertThat(isAnswered(openSocket, MetadataRequest.Builder.allTopics().build()))
                .isTrue();
        Thread.sleep(validity);
        assertThat(isClosedByNode(openSocket)).isTrue();
        assertThat(listAcceptances(clientsByProtocol, peer)).containsExactly(false, false, false);
    }

    /** Each context resumes its previous session. */
    private List<Boolean> listAcceptances(Map<String, SSLContext> clientsByProtocol, SSLContext peer)
            throws IOException {
        List<Boolean> acceptances = new ArrayList<>();
        for (var client : clientsByProtocol.entrySet()) {
            SSLSocket socket = (SSLSocket) connectTls(client.getValue(), kafkaPort);
            socket.setEnabledProtocols(new String[] {client.getKey()});
            acceptances.add(
                    isAnswered(socket, MetadataRequest.Builder.allTopics().build()));
        }
        acceptances.add(isPeerAccepted(connectTls(peer, broker.peerPort()), 1, broker));
        return acceptances;
    }

    private void checkRoundTrip(String topic) throws Exception {
        StockClients clients = FIXTURE.getClients();
        List<LogRecord> records = clients.produceRecords(clients.createTopic(topic, 6), 20_000);
        assertThat(clients.readTopic(topic)).isEqualTo(records);
    }

    private void waitForLogText(String... texts) {
        Path file = cluster.getDirectory().getLogFile(broker.id());
        Polling.waitUntil(
                StockClients.TIMEOUT, () -> Stream.of(texts).anyMatch(LogFiles.readTail(file, 0, 1_000)::contains));
        assertThat(LogFiles.readTail(file, 0, 1_000)).containsAnyOf(texts);
    }

    private Socket connect(int port) throws IOException {
        sockets.add(new Socket(broker.host(), port));
        sockets.getLast().setSoTimeout((int) StockClients.TIMEOUT.toMillis());
        return sockets.getLast();
    }

    private Socket connectTls(SSLContext context, int port) throws IOException {
        return context.getSocketFactory().createSocket(connect(port), broker.host(), port, true);
    }

    private SSLContext createContext(@Nullable Path certificateFile, String authorityName) {
        Map<String, Object> settings = new HashMap<>(cluster.getClientSettings());
        settings.put("bootstrap.servers", cluster.getBootstrapServers());
        settings.put(
                "ssl.truststore.location",
                security.getAuthorityFile().resolveSibling(authorityName).toString());
        settings.compute(
                "ssl.keystore.location", (_, _) -> certificateFile == null ? null : certificateFile.toString());
        try (DefaultSslEngineFactory factory = new DefaultSslEngineFactory()) {
            factory.configure(new AdminClientConfig(settings).values());
            return factory.sslContext();
        }
    }

    /** Sends the peer protocol's handshake, and returns whether the node answers it. */
    private static boolean isPeerAccepted(Socket socket, int senderId, NodeSpec receiver) throws IOException {
        try {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(18)
                            .putInt(PEER_MAGIC)
                            .putShort((short) 1)
                            .putShort((short) 255)
                            .putShort(getControlIndex())
                            .putInt(senderId)
                            .putInt(receiver.id())
                            .array());
            return new DataInputStream(socket.getInputStream()).readInt() == PEER_MAGIC;
        } catch (SocketTimeoutException e) {
            throw e;
        } catch (IOException _) {
            return false;
        }
    }

    @SuppressWarnings("EnumOrdinal") // PeerService defines its ordinals as wire values.
    private static short getControlIndex() {
        return (short) PeerService.CONTROL.ordinal();
    }

    private static boolean isAnswered(Socket socket, AbstractRequest request) {
        try {
            socket.getOutputStream().write(encodeFrame(request));
            DataInputStream input = new DataInputStream(socket.getInputStream());
            input.skipNBytes(input.readInt());
            return true;
        } catch (SocketTimeoutException e) {
            throw new UncheckedIOException(e);
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean trySendByte(Socket socket) {
        try {
            socket.getOutputStream().write(1);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static byte[] encodeFrame(AbstractRequest request) {
        return BlockingConnection.encodeFrame(EncodedRequest.encodeRequest(request.data(), request.version(), "test", 1)
                .payload());
    }

    /** Skips a TLS alert. */
    private static boolean isClosedByNode(Socket socket) {
        try {
            return socket.getInputStream().readAllBytes().length < 100;
        } catch (SocketTimeoutException _) {
            return false;
        } catch (IOException _) {
            return true;
        }
    }
}
