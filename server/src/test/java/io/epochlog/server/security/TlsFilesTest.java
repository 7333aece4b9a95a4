package io.epochlog.server.security;

import static io.epochlog.server.config.SecurityCatalog.CLIENT_CA_FILE;
import static io.epochlog.server.config.SecurityCatalog.CLIENT_CERTIFICATE_FILE;
import static io.epochlog.server.config.SecurityCatalog.CLIENT_KEY_FILE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.network.ProtocolVersions;
import io.epochlog.server.LoopFixture;
import io.epochlog.server.config.NodeConfig;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Transport;
import io.epochlog.server.peer.TcpPeerNetwork;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The certificates that OpenSSL writes, at a node's start and in a reload. */
class TlsFilesTest {
    private static final String P_256 = "ec -pkeyopt ec_paramgen_curve:P-256";
    private static final String P_521 = "ec -pkeyopt ec_paramgen_curve:P-521";

    @TempDir
    Path directory;

    private String provider = "auto";

    @ParameterizedTest
    @ValueSource(
            strings = {P_256, "ec -pkeyopt ec_paramgen_curve:P-384", P_521, "rsa:2048", "rsa-pss", "ed25519", "ed448"})
    void nodesAndClientsCompleteHandshakes(String keyType) throws Exception {
        createAllFiles(keyType);
        assertThat(connectClient(loadSecurity())).isEmpty();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void acceptsP521ClientOfP256Authority() throws Exception {
        createAllFiles(P_256);
        issueCertificate("client", "client-ca", P_521, "");
        assertThat(connectClient(loadSecurity())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {P_521, "rsa-pss", "ed25519", "ed448"})
    void jdkProviderAcceptsAnyClientKeyOfP256Authority(String keyType) throws Exception {
        provider = "jdk";
        createAllFiles(P_256);
        issueCertificate("client", "client-ca", keyType, "");
        assertThat(connectClient(loadSecurity())).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "epochlog-node-1 | peer-ca | " + P_256 + " | extendedKeyUsage=serverAuth | TLS client authentication",
                "epochlog-node-1 | peer-ca | " + P_256 + " | extendedKeyUsage=clientAuth | TLS server authentication",
                "epochlog-node-1 | peer-ca | " + P_256 + " | keyUsage=keyAgreement | cannot complete a handshake",
                "epochlog-node-1 | peer-ca | " + P_521
                        + " | extendedKeyUsage=serverAuth,clientAuth | only if an authority",
                "broker | client-ca | " + P_256 + " | extendedKeyUsage=clientAuth | without serverAuth"
            })
    void refusesCertificateThatCannotCompleteItsHandshakes(
            String name, String authority, String keyType, String extension, String expectedMessage) throws Exception {
        createAllFiles(P_256);
        issueCertificate(name, authority, keyType, "-addext " + extension);

        assertThatThrownBy(this::loadSecurity)
                .isInstanceOf(OperatorException.class)
                .hasMessageContainingAll(name + ".pem", expectedMessage);
    }

    @Test
    void reloadsCertificatesAndAuthorities() throws Exception {
        createAllFiles(P_256);
        NodeSecurity security = loadSecurity();
        createAllFiles(P_256);
        assertThat(connectClient(security)).isPresent();
        assertThat(connectPeer(security, loadSecurity())).isPresent();

        security.reloader().reloadChangedFiles();

        assertThat(connectClient(security)).isEmpty();
        assertThat(connectPeer(security, loadSecurity())).isEmpty();
        assertThat(connectPeer(loadSecurity(), security)).isEmpty();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void removalOfAuthorityClosesOpenConnectionOfItsNode() throws Exception {
        createAllFiles(P_256);
        NodeSecurity security = loadSecurity();
        BlockingQueue<String> events = new LinkedBlockingQueue<>();
        LoopFixture fixture = new LoopFixture();
        try {
            IoLoop loop = fixture.startLoop(Transport.NIO);
            PeerConnection connection = openPeerConnection(loop, security, loadSecurity(), events);
            Runnable sendTask =
                    () -> connection.sendMessage(Codec.deriveFrom(ByteBuffer.class), ByteBuffer.allocate(4));
            LoopFixture.runOnLoop(loop, sendTask);
            Invariants.checkState(
                    "message".equals(events.poll(LoopFixture.TIMEOUT_MS, TimeUnit.MILLISECONDS)),
                    "the first message was not delivered");

            createAllFiles(P_256);
            security.reloader().reloadChangedFiles();
            LoopFixture.runOnLoop(loop, sendTask);

            assertThat(events.poll(LoopFixture.TIMEOUT_MS, TimeUnit.MILLISECONDS))
                    .isEqualTo("closed");
        } finally {
            fixture.stopLoops();
        }
    }

    @Test
    void keepsPreviousFilesWhileOneIsInvalid() throws Exception {
        createAllFiles(P_256);
        NodeSecurity security = loadSecurity();
        Instant expiry = security.reloader().getCertificateExpiry();
        issueCertificate("broker", "client-ca", P_256, "-days 1");
        String key = Files.readString(directory.resolve("broker.key"));

        for (String content : List.of("", Files.readString(directory.resolve("client.key")))) {
            Files.writeString(directory.resolve("broker.key"), content, StandardOpenOption.TRUNCATE_EXISTING);
            security.reloader().reloadChangedFiles();
            assertThat(security.reloader().findFailure()).contains("client.tls.key.file");
            assertThat(security.reloader().getCertificateExpiry()).isEqualTo(expiry);
            assertThat(connectClient(security)).isEmpty();
        }
        Files.writeString(directory.resolve("broker.key"), key);
        security.reloader().reloadChangedFiles();

        assertThat(security.reloader().findFailure()).isNull();
        assertThat(security.reloader().getCertificateExpiry()).isBefore(expiry);
    }

    @ParameterizedTest
    @ValueSource(strings = {"peer-ca", "client-ca"})
    void reportsExpiryOfAuthority(String authority) throws Exception {
        createAllFiles(P_256);
        createCertificate("further-ca", P_256, "-days 1");
        Files.write(
                directory.resolve(authority + ".pem"),
                Files.readAllBytes(directory.resolve("further-ca.pem")),
                StandardOpenOption.APPEND);

        NodeTls.Expiry expiry = NodeTls.load(createConfig("broker")).firstExpiry();

        assertThat(expiry.time()).isBefore(Instant.now().plus(Duration.ofDays(2)));
        assertThat(expiry.file()).endsWith(authority + ".pem");
    }

    @Test
    void authorityOfClientExpiresUnlessItIsRenewed() throws Exception {
        createAllFiles(P_256);
        List<X509Certificate> authorities = new ArrayList<>(createFiles().readChain(CLIENT_CA_FILE));
        Instant expiry = authorities.getFirst().getNotAfter().toInstant();
        List<X509Certificate> chain = readClientChain();

        assertThat(TlsContext.hasExpiredAuthority(chain, authorities, expiry)).isFalse();
        assertThat(TlsContext.hasExpiredAuthority(chain, authorities, expiry.plusSeconds(1)))
                .isTrue();
        runCommand("openssl req -x509 -key client-ca.key -subj /CN=client-ca -out client-ca.pem -days 100");
        authorities.addAll(createFiles().readChain(CLIENT_CA_FILE));
        assertThat(TlsContext.hasExpiredAuthority(chain, authorities, expiry.plusSeconds(1)))
                .isFalse();
    }

    @Test
    void replacementWithAnotherKeyDoesNotRenewAuthority() throws Exception {
        createAllFiles(P_256);
        List<X509Certificate> authorities = new ArrayList<>(createFiles().readChain(CLIENT_CA_FILE));
        createCertificate("client-ca", P_256, "-days 100");
        authorities.addAll(createFiles().readChain(CLIENT_CA_FILE));

        assertThat(new AuthorityPaths(readClientChain(), authorities).findExpiry())
                .contains(authorities.getFirst().getNotAfter().toInstant());
    }

    @ParameterizedTest
    @CsvSource({"10, 100", "100, 10"})
    void pathEndsWithFirstExpiryOfTrustedRootAndIntermediate(int rootDayCount, int intermediateDayCount)
            throws Exception {
        createAllFiles(P_256);
        createCertificate("client-ca", P_256, "-days " + rootDayCount);
        List<X509Certificate> authorities = new ArrayList<>(createFiles().readChain(CLIENT_CA_FILE));
        createCertificate(
                "intermediate", P_256, "-CA client-ca.pem -CAkey client-ca.key -days " + intermediateDayCount);
        issueCertificate("client", "intermediate", P_256, "");
        Files.write(directory.resolve("client-ca.pem"), Files.readAllBytes(directory.resolve("intermediate.pem")));
        authorities.addAll(createFiles().readChain(CLIENT_CA_FILE));

        assertThat(new AuthorityPaths(readClientChain(), authorities).findExpiry())
                .contains(authorities
                        .get(rootDayCount == 10 ? 0 : 1)
                        .getNotAfter()
                        .toInstant());
    }

    @Test
    void trustedIntermediateAuthorityExpires() throws Exception {
        createAllFiles(P_256);
        createCertificate("root-ca", P_256, "");
        createCertificate("client-ca", P_256, "-CA root-ca.pem -CAkey root-ca.key");
        issueCertificate("client", "client-ca", P_256, "");
        X509Certificate intermediate = createFiles().readChain(CLIENT_CA_FILE).getFirst();

        assertThat(TlsContext.hasExpiredAuthority(
                        List.of(readClientChain().getFirst(), intermediate),
                        List.of(intermediate),
                        intermediate.getNotAfter().toInstant().plusSeconds(1)))
                .isTrue();
    }

    @Test
    void reportsKeyThatBecomesReadableByAll() throws Exception {
        createAllFiles(P_256);
        TlsReloader reloader = loadSecurity().reloader();

        Files.setPosixFilePermissions(directory.resolve("broker.key"), PosixFilePermissions.fromString("rw-r--r--"));
        reloader.reloadChangedFiles();

        assertThat(reloader.findFailure()).contains("readable by all users");
    }

    private Optional<String> connectClient(NodeSecurity security) throws IOException {
        return TrialHandshake.findFailure(
                Objects.requireNonNull(security.clientPorts().getFirst().tls()).getSslContext(),
                SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .keyManager(
                                createFiles()
                                        .readKey(
                                                CLIENT_KEY_FILE,
                                                readClientChain().getFirst()),
                                readClientChain())
                        .trustManager(directory.resolve("client-ca.pem").toFile())
                        .endpointIdentificationAlgorithm(null)
                        .build());
    }

    private List<X509Certificate> readClientChain() {
        return createFiles().readChain(CLIENT_CERTIFICATE_FILE);
    }

    private SecurityFiles createFiles() {
        return new SecurityFiles(createConfig("client"));
    }

    /** Adds "message" or "closed" to {@code events} for each event of the connection. */
    private static PeerConnection openPeerConnection(
            IoLoop loop, NodeSecurity acceptor, NodeSecurity initiator, BlockingQueue<String> events) {
        PeerListener listener = new PeerListener() {
            @Override
            public void handleMessage(ByteBuffer message) {
                events.add("message");
            }

            @Override
            public void handleClose(CloseReason reason) {
                events.add("closed");
            }
        };
        Function<NodeSecurity, TcpPeerNetwork> networkFactory = security ->
                new TcpPeerNetwork(1, ProtocolVersions.SUPPORTED, loop, LoopFixture.TIMEOUT_MS, 16, security.peerTls());
        TcpPeerNetwork target = networkFactory.apply(acceptor);
        Endpoint endpoint = new Endpoint("localhost", target.bindPort(LoopFixture.ANY_LOOPBACK_PORT));
        return LoopFixture.callOnLoop(loop, () -> {
            target.listen(PeerService.RAFT, _ -> listener);
            return networkFactory.apply(initiator).connect(1, endpoint, PeerService.RAFT, listener);
        });
    }

    private static Optional<String> connectPeer(NodeSecurity acceptor, NodeSecurity initiator) {
        return TrialHandshake.findFailure(
                Objects.requireNonNull(acceptor.peerTls()).acceptor().getSslContext(),
                Objects.requireNonNull(initiator.peerTls()).initiator().getSslContext());
    }

    private NodeSecurity loadSecurity() {
        return NodeSecurity.load(createConfig("broker"));
    }

    private NodeConfig createConfig(String clientPortName) {
        Map<String, String> entries = new HashMap<>(Map.of(
                "node.id", "1",
                "node.role", "broker",
                "data.directory", "data",
                "controllers", "7@127.0.0.1:28000",
                "peer.tls.certificate.file", "epochlog-node-1.pem",
                "peer.tls.key.file", "epochlog-node-1.key",
                "peer.tls.ca.file", "peer-ca.pem",
                "client.tls.certificate.file", clientPortName + ".pem",
                "client.tls.key.file", clientPortName + ".key",
                "client.tls.ca.file", "client-ca.pem"));
        entries.put("client.tls.provider", provider);
        return new NodeConfig(entries, directory);
    }

    private void createAllFiles(String keyType) throws Exception {
        createCertificate("peer-ca", keyType, "");
        createCertificate("client-ca", keyType, "");
        issueCertificate("epochlog-node-1", "peer-ca", keyType, "");
        issueCertificate("broker", "client-ca", keyType, "");
        issueCertificate("client", "client-ca", keyType, "");
    }

    private void issueCertificate(String name, String authority, String keyType, String options) throws Exception {
        createCertificate(
                name,
                keyType,
                "-CA %1$s.pem -CAkey %1$s.key -addext basicConstraints=CA:FALSE %2$s".formatted(authority, options));
    }

    private void createCertificate(String name, String keyType, String options) throws Exception {
        runCommand("openssl req -x509 -newkey %2$s -noenc -subj /CN=%1$s -keyout %1$s.key -out %1$s.pem %3$s"
                .formatted(name, keyType, options));
    }

    private void runCommand(String command) throws Exception {
        Process process = new ProcessBuilder(command.strip().split(" "))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
