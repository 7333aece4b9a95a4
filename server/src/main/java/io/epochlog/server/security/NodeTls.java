package io.epochlog.server.security;

import static io.epochlog.server.config.SecurityCatalog.CLIENT_CA_FILE;
import static io.epochlog.server.config.SecurityCatalog.CLIENT_CERTIFICATE_FILE;
import static io.epochlog.server.config.SecurityCatalog.CLIENT_KEY_FILE;
import static io.epochlog.server.config.SecurityCatalog.CLIENT_PROVIDER;
import static io.epochlog.server.config.SecurityCatalog.PEER_CA_FILE;
import static io.epochlog.server.config.SecurityCatalog.PEER_CERTIFICATE_FILE;
import static io.epochlog.server.config.SecurityCatalog.PEER_KEY_FILE;
import static io.epochlog.server.config.SecurityCatalog.SASL_MECHANISMS;

import io.epochlog.server.config.NodeConfig;
import io.epochlog.server.config.Setting;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.interfaces.RSAPublicKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The TLS contexts that a node's files yield at one time. TLS comes from BoringSSL, whose handshakes take a third of the JDK's CPU time,
 * unless a certificate has a key that only the JDK negotiates, or {@code client.tls.provider} selects that (journal/security.md).
 *
 * @param contextsByListener has the listeners with TLS
 * @param firstExpiry among the certificates that this node presents or trusts
 */
record NodeTls(@Nullable PeerTls peerTls, Map<String, TlsContext> contextsByListener, Expiry firstExpiry) {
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

    /** serverAuth and anyExtendedKeyUsage. */
    private static final List<String> SERVER_USAGE_OIDS = List.of("1.3.6.1.5.5.7.3.1", "2.5.29.37.0");

    private static final int MAX_BORINGSSL_CURVE_BITS = 384;

    /** When a certificate in {@code file} expires. */
    record Expiry(Instant time, String file) {
        static final Expiry NEVER = new Expiry(Instant.MAX, "none");
        static final Comparator<Expiry> TIME_ORDER = Comparator.comparing(Expiry::time);
    }

    static {
        // As BoringSSL does. A connection keeps the principal of its first handshake.
        System.setProperty("jdk.tls.rejectClientInitiatedRenegotiation", "true");
    }

    /** A controller has no clients, and reads only the peer files. */
    static NodeTls load(NodeConfig config) {
        SecurityFiles files = new SecurityFiles(config);
        PeerTls peerTls = config.getValue(PEER_CERTIFICATE_FILE).isPresent() ? loadPeerTls(files) : null;
        if (!config.isBroker()) {
            return new NodeTls(peerTls, Map.of(), findExpiry(files, List.of(PEER_CERTIFICATE_FILE, PEER_CA_FILE)));
        }
        Map<String, TlsContext> contextsByListener = new HashMap<>();
        List<Expiry> expiries = config.mapListeners((name, listener) -> {
            SecurityFiles listenerFiles = new SecurityFiles(listener);
            if (listener.getValue(CLIENT_CERTIFICATE_FILE).isPresent()) {
                contextsByListener.put(name, loadClientTls(listenerFiles));
            }
            return findExpiry(
                    listenerFiles,
                    List.of(PEER_CERTIFICATE_FILE, PEER_CA_FILE, CLIENT_CERTIFICATE_FILE, CLIENT_CA_FILE));
        });
        return new NodeTls(peerTls, contextsByListener, Collections.min(expiries, Expiry.TIME_ORDER));
    }

    /** Returns a hash of the files that {@link #load} reads. */
    static String hashFiles(NodeConfig config) {
        List<Setting<Optional<Path>>> clientFiles = List.of(CLIENT_CERTIFICATE_FILE, CLIENT_KEY_FILE, CLIENT_CA_FILE);
        return new SecurityFiles(config).hashFiles(List.of(PEER_CERTIFICATE_FILE, PEER_KEY_FILE, PEER_CA_FILE))
                + (config.isBroker()
                        ? config.mapListeners((_, listener) -> new SecurityFiles(listener).hashFiles(clientFiles))
                        : "");
    }

    /** Returns the contexts in an order that depends only on the configuration. */
    List<TlsContext> listContexts() {
        List<TlsContext> contexts = new ArrayList<>(new TreeMap<>(contextsByListener).values());
        if (peerTls != null) {
            Collections.addAll(contexts, peerTls.acceptor(), peerTls.initiator());
        }
        return contexts;
    }

    private static Expiry findExpiry(SecurityFiles files, List<Setting<Optional<Path>>> certificateFiles) {
        return certificateFiles.stream()
                .filter(file -> files.config().getValue(file).isPresent())
                .flatMap(file -> files.readCertificates(file).stream()
                        .map(certificate -> new Expiry(
                                certificate.getNotAfter().toInstant(),
                                files.getPath(file).toString())))
                .min(Expiry.TIME_ORDER)
                .orElse(Expiry.NEVER);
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
        // Every node must select a provider that verifies this key, and only the authorities are common to all.
        SslProvider provider = selectProvider(authorities.stream());
        if (provider == SslProvider.OPENSSL && needsJdkProvider(chain.getFirst())) {
            throw files.createError(
                    PEER_CERTIFICATE_FILE,
                    "has a P-521, EdDSA or RSASSA-PSS key, which nodes accept only if an authority in "
                            + PEER_CA_FILE.key() + " has one too");
        }
        SslContext acceptor = buildContext(
                files,
                PEER_CERTIFICATE_FILE,
                provider,
                SslContextBuilder.forServer(key, chain)
                        .trustManager(authorities)
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(TLS_1_3));
        // PeerTls checks the node ID in place of the host name.
        SslContext initiator = buildContext(
                files,
                PEER_CERTIFICATE_FILE,
                provider,
                SslContextBuilder.forClient()
                        .keyManager(key, chain)
                        .trustManager(authorities)
                        .endpointIdentificationAlgorithm(null)
                        .protocols(TLS_1_3));
        checkHandshake(files, PEER_CERTIFICATE_FILE, acceptor, initiator);
        return new PeerTls(new TlsContext(acceptor, authorities), new TlsContext(initiator, authorities));
    }

    private static TlsContext loadClientTls(SecurityFiles files) {
        NodeConfig config = files.config();
        List<X509Certificate> chain = files.readChain(CLIENT_CERTIFICATE_FILE);
        PrivateKey key = files.readKey(CLIENT_KEY_FILE, chain.getFirst());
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
        }
        // The clients' trust stores are unknown, so the handshake below can trust the certificate itself and skip this
        // check.
        if (!allowsServerAuthentication(chain.getFirst())) {
            throw files.createError(CLIENT_CERTIFICATE_FILE, "has an extended key usage without serverAuth");
        }
        SslProvider provider = config.getValue(CLIENT_PROVIDER).equals("jdk")
                ? SslProvider.JDK
                : selectProvider(Stream.concat(chain.stream().limit(1), authorities.stream()));
        SslContextBuilder builder = SslContextBuilder.forServer(key, chain)
                .protocols(TLS_1_3, TLS_1_2)
                .ciphers(CLIENT_CIPHERS);
        SslContext javaClient = buildContext(
                files,
                CLIENT_CERTIFICATE_FILE,
                SslProvider.JDK,
                SslContextBuilder.forClient().trustManager(chain.getLast()).endpointIdentificationAlgorithm(null));
        checkHandshake(
                files,
                CLIENT_CERTIFICATE_FILE,
                buildContext(files, CLIENT_CERTIFICATE_FILE, provider, builder),
                javaClient);
        if (!authorities.isEmpty()) {
            builder.trustManager(authorities)
                    .clientAuth(config.getValue(SASL_MECHANISMS).isEmpty() ? ClientAuth.REQUIRE : ClientAuth.OPTIONAL);
        }
        return new TlsContext(buildContext(files, CLIENT_CERTIFICATE_FILE, provider, builder), authorities);
    }

    private static boolean allowsServerAuthentication(X509Certificate certificate) {
        try {
            List<String> usages = certificate.getExtendedKeyUsage();
            return usages == null || !Collections.disjoint(usages, SERVER_USAGE_OIDS);
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static SslProvider selectProvider(Stream<X509Certificate> certificates) {
        // A reload can need BoringSSL, which can be unpacked only at the start.
        OpenSsl.ensureAvailability();
        return certificates.anyMatch(NodeTls::needsJdkProvider) ? SslProvider.JDK : SslProvider.OPENSSL;
    }

    private static boolean needsJdkProvider(X509Certificate certificate) {
        return switch (certificate.getPublicKey()) {
            case RSAPublicKey key -> !key.getAlgorithm().equals("RSA");
            case ECPublicKey key -> key.getParams().getCurve().getField().getFieldSize() > MAX_BORINGSSL_CURVE_BITS;
            default -> true;
        };
    }

    private static SslContext buildContext(
            SecurityFiles files,
            Setting<Optional<Path>> certificateFile,
            SslProvider provider,
            SslContextBuilder builder) {
        try {
            return builder.sslProvider(provider).build();
        } catch (SSLException failure) {
            throw files.createError(certificateFile, "cannot be used for TLS: " + failure.getMessage());
        }
    }

    private static void checkHandshake(
            SecurityFiles files, Setting<Optional<Path>> certificateFile, SslContext server, SslContext client) {
        TrialHandshake.findFailure(server, client).ifPresent(failure -> {
            throw files.createError(certificateFile, "cannot complete a handshake: " + failure);
        });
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
