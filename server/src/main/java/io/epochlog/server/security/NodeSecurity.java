package io.epochlog.server.security;

import static io.epochlog.server.config.SecurityCatalog.BOOTSTRAP_PASSWORD_FILE;
import static io.epochlog.server.config.SecurityCatalog.BOOTSTRAP_USER;
import static io.epochlog.server.config.SecurityCatalog.CLIENT_CA_FILE;
import static io.epochlog.server.config.SecurityCatalog.CLIENT_CERTIFICATE_FILE;
import static io.epochlog.server.config.SecurityCatalog.CLIENT_KEY_FILE;
import static io.epochlog.server.config.SecurityCatalog.PEER_CA_FILE;
import static io.epochlog.server.config.SecurityCatalog.PEER_CERTIFICATE_FILE;
import static io.epochlog.server.config.SecurityCatalog.PEER_KEY_FILE;
import static io.epochlog.server.config.SecurityCatalog.SASL_MECHANISMS;
import static io.epochlog.server.config.SecurityCatalog.SUPER_USERS;

import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.server.config.NodeConfig;
import io.epochlog.server.config.Setting;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A node's TLS contexts and authentication settings, loaded once at its start. TLS comes from BoringSSL, whose
 * handshakes take a third of the JDK's CPU time (journal/security.md).
 *
 * @param certificateExpiry when the first certificate that this node presents expires; {@code Instant.MAX} without TLS
 */
public record NodeSecurity(
        @Nullable PeerTls peerTls, List<ClientPort> clientPorts, SecuritySettings settings, Instant certificateExpiry) {
    private static final String TLS_1_2 = "TLSv1.2";
    private static final String TLS_1_3 = "TLSv1.3";
    /** Only authenticated encryption with forward secrecy. */
    private static final List<String> CLIENT_CIPHERS = List.of(
            "TLS_AES_128_GCM_SHA256",
            "TLS_AES_256_GCM_SHA384",
            "TLS_CHACHA20_POLY1305_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
            "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384");

    /** One listener for clients, with its address and security. */
    public record ClientPort(
            InetSocketAddress address, @Nullable TlsContext tls, ClientListener listener) {}

    /** Reads the files that {@code config} names. A controller has no clients, and reads only the peer files. */
    public static NodeSecurity load(NodeConfig config) {
        SecurityFiles files = new SecurityFiles(config);
        PeerTls peerTls = config.getValue(PEER_CERTIFICATE_FILE).isPresent() ? loadPeerTls(files) : null;
        if (!config.isBroker()) {
            return new NodeSecurity(
                    peerTls, List.of(), SecuritySettings.DISABLED, findExpiry(files, List.of(PEER_CERTIFICATE_FILE)));
        }
        String bootstrapUser = config.getValue(BOOTSTRAP_USER);
        return new NodeSecurity(
                peerTls,
                config.mapListeners(NodeSecurity::loadClientPort),
                new SecuritySettings(
                        config.enforcesAcls(),
                        config.getValue(SASL_MECHANISMS),
                        config.getValue(SUPER_USERS),
                        bootstrapUser.isEmpty()
                                ? Map.of()
                                : Map.of(
                                        bootstrapUser,
                                        SecuritySettings.createVerifiers(files.readPassword(BOOTSTRAP_PASSWORD_FILE)))),
                Collections.min(config.mapListeners((_, listener) -> findExpiry(
                        new SecurityFiles(listener), List.of(PEER_CERTIFICATE_FILE, CLIENT_CERTIFICATE_FILE)))));
    }

    private static ClientPort loadClientPort(String name, NodeConfig config) {
        return new ClientPort(
                config.getKafkaAddress(),
                config.getValue(CLIENT_CERTIFICATE_FILE).isPresent() ? loadClientTls(new SecurityFiles(config)) : null,
                new ClientListener(name, !config.authenticatesClients(), config.getValue(SASL_MECHANISMS)));
    }

    private static Instant findExpiry(SecurityFiles files, List<Setting<Optional<Path>>> chainFiles) {
        return chainFiles.stream()
                .filter(file -> files.config().getValue(file).isPresent())
                .flatMap(file -> files.readCertificates(file).stream())
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElse(Instant.MAX);
    }

    private static PeerTls loadPeerTls(SecurityFiles files) {
        List<X509Certificate> chain = files.readChain(PEER_CERTIFICATE_FILE);
        int nodeId = files.config().getNodeId();
        if (!PeerTls.isIssuedToNode(chain.getFirst(), nodeId)) {
            throw files.createError(
                    PEER_CERTIFICATE_FILE,
                    "has subject=%s, but node.id=%d needs CN=%s%d"
                            .formatted(
                                    chain.getFirst().getSubjectX500Principal().getName(),
                                    nodeId,
                                    PeerTls.NAME_PREFIX,
                                    nodeId));
        }
        PrivateKey key = files.readKey(PEER_KEY_FILE, chain.getFirst());
        List<X509Certificate> authorities = files.readCertificates(PEER_CA_FILE);
        if (chain.stream().noneMatch(certificate -> isTrustedBy(certificate, authorities))) {
            throw files.createError(PEER_CERTIFICATE_FILE, "was not issued by an authority in " + PEER_CA_FILE.key());
        }
        return new PeerTls(
                buildContext(
                        files,
                        PEER_CERTIFICATE_FILE,
                        authorities,
                        SslContextBuilder.forServer(key, chain)
                                .trustManager(authorities)
                                .clientAuth(ClientAuth.REQUIRE)
                                .protocols(TLS_1_3)),
                // PeerTls checks the node ID in place of the host name.
                buildContext(
                        files,
                        PEER_CERTIFICATE_FILE,
                        authorities,
                        SslContextBuilder.forClient()
                                .keyManager(key, chain)
                                .trustManager(authorities)
                                .endpointIdentificationAlgorithm(null)
                                .protocols(TLS_1_3)));
    }

    private static TlsContext loadClientTls(SecurityFiles files) {
        NodeConfig config = files.config();
        List<X509Certificate> chain = files.readChain(CLIENT_CERTIFICATE_FILE);
        SslContextBuilder builder = SslContextBuilder.forServer(files.readKey(CLIENT_KEY_FILE, chain.getFirst()), chain)
                .protocols(TLS_1_3, TLS_1_2)
                .ciphers(CLIENT_CIPHERS);
        List<X509Certificate> authorities = List.of();
        if (config.getValue(CLIENT_CA_FILE).isPresent()) {
            authorities = files.readCertificates(CLIENT_CA_FILE);
            List<X509Certificate> peerAuthorities =
                    config.getValue(PEER_CA_FILE).isPresent() ? files.readCertificates(PEER_CA_FILE) : List.of();
            if (authorities.stream().anyMatch(authority -> isTrustedBy(authority, peerAuthorities))) {
                throw files.createError(
                        CLIENT_CA_FILE,
                        "holds an authority that " + PEER_CA_FILE.key()
                                + " trusts, so a client certificate could pose as a node; use a separate authority for nodes");
            }
            builder.trustManager(authorities)
                    .clientAuth(config.getValue(SASL_MECHANISMS).isEmpty() ? ClientAuth.REQUIRE : ClientAuth.OPTIONAL);
        }
        return buildContext(files, CLIENT_CERTIFICATE_FILE, authorities, builder);
    }

    private static TlsContext buildContext(
            SecurityFiles files,
            Setting<Optional<Path>> certificateFile,
            List<X509Certificate> authorities,
            SslContextBuilder builder) {
        try {
            return new TlsContext(builder.sslProvider(SslProvider.OPENSSL).build(), authorities);
        } catch (SSLException failure) {
            throw files.createError(certificateFile, "cannot be used for TLS: " + failure.getMessage());
        }
    }

    private static boolean isTrustedBy(X509Certificate certificate, List<X509Certificate> authorities) {
        return authorities.stream()
                .anyMatch(authority -> authority.getPublicKey().equals(certificate.getPublicKey())
                        || isSignedBy(certificate, authority));
    }

    private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }
}
