package io.epochlog.server.security;

import io.epochlog.server.loop.IoLoop;
import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Adds TLS to channels in one role, as server or as client. Thread-safe. */
public final class TlsContext {
    /** A closed connection must release its buffers even if the other side does not read. */
    private static final long CLOSE_TIMEOUT_MS = 10;

    private static final AttributeKey<List<X509Certificate>> AUTHORITIES = AttributeKey.valueOf("authorities");

    private static final AttributeKey<IoLoop> LOOP = AttributeKey.valueOf("loop");

    private volatile Credentials credentials;

    private record Credentials(SslContext context, List<X509Certificate> authorities) {}

    TlsContext(SslContext context, List<X509Certificate> authorities) {
        credentials = new Credentials(context, authorities);
    }

    SslContext getSslContext() {
        return credentials.context();
    }

    /** Affects only later channels. They cannot resume earlier sessions, whose keys belong to the replaced context. */
    void adoptCredentials(TlsContext source) {
        credentials = source.credentials;
    }

    /** Returns the subject of the other side's verified certificate, or null if it has sent none, its authority has expired, or TLS is off. */
    public static @Nullable String findRemoteSubject(Channel channel) {
        return findRemoteCertificate(channel)
                .filter(_ -> !hasExpiredAuthority(
                        listRemoteCertificates(channel),
                        channel.attr(AUTHORITIES).get(),
                        Instant.now()))
                .map(certificate -> certificate.getSubjectX500Principal().getName())
                .filter(subject -> !subject.isEmpty())
                .orElse(null);
    }

    /**
     * Returns the next expiry after {@code nowMs} in the other side's chain or of the authority that issued it, in milliseconds since
     * the epoch, or {@link Long#MAX_VALUE} if it has sent no certificate.
     */
    public static long findRemoteExpiryMs(Channel channel, long nowMs) {
        List<X509Certificate> chain = listRemoteCertificates(channel);
        if (chain.isEmpty()) {
            return Long.MAX_VALUE;
        }
        return Stream.concat(
                        chain.stream()
                                .map(certificate -> certificate.getNotAfter().toInstant()),
                        new AuthorityPaths(chain, channel.attr(AUTHORITIES).get()).findExpiry().stream())
                .mapToLong(Instant::toEpochMilli)
                .filter(expiryMs -> expiryMs >= nowMs)
                .min()
                .orElse(nowMs);
    }

    /** The JDK's validation ignores the dates of a trusted certificate. */
    static boolean hasExpiredAuthority(List<X509Certificate> chain, List<X509Certificate> authorities, Instant now) {
        return new AuthorityPaths(chain, authorities)
                .findExpiry()
                .filter(now::isAfter)
                .isPresent();
    }

    /** Returns what to log if {@code cause} is an error in the TLS stream, and null otherwise. */
    public static @Nullable String describeFailure(Throwable cause) {
        Throwable failure = cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
        if (failure instanceof NotSslRecordException) {
            // Its message can be a dump of the input, passwords included.
            return "the other side does not use TLS";
        }
        return failure instanceof SSLException || cause instanceof DecoderException
                ? "TLS failed: " + failure.getMessage()
                : null;
    }

    /** Returns whether {@code cause} is a failed handshake, as after a missing or untrusted certificate. */
    public static boolean isHandshakeFailure(Throwable cause) {
        return cause instanceof SSLHandshakeException || cause.getCause() instanceof SSLHandshakeException;
    }

    /**
     * Puts TLS at the front of the pipeline. The caller limits the handshake's duration. Handshakes continue in
     * low-priority tasks of {@code loop}, so that many at once do not lengthen its iterations.
     */
    public void addHandler(Channel channel, IoLoop loop) {
        setLoop(channel, loop);
        Credentials current = credentials;
        SslHandler handler = current.context()
                .newHandler(channel.alloc(), task -> channel.attr(LOOP).get().executeAtLowPriority(task));
        handler.setHandshakeTimeoutMillis(0);
        handler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MS);
        channel.attr(AUTHORITIES).set(current.authorities());
        TlsInputMeter meter = new TlsInputMeter();
        handler.setCumulator(meter);
        channel.pipeline().addFirst(handler, meter);
    }

    static Optional<X509Certificate> findRemoteCertificate(Channel channel) {
        X509Certificate[] chain = listRemoteCertificates(channel).toArray(X509Certificate[]::new);
        if (chain.length == 0) {
            return Optional.empty();
        }
        try {
            // A resumed session skips verification. A chain with an expired certificate can still be valid without it.
            Instant now = Instant.now();
            if (Stream.of(chain)
                    .anyMatch(
                            certificate -> certificate.getNotAfter().toInstant().isBefore(now))) {
                createTrustManager(channel.attr(AUTHORITIES).get()).checkClientTrusted(chain, "UNKNOWN");
            }
            return Optional.of(chain[0]);
        } catch (IOException | GeneralSecurityException _) {
            return Optional.empty();
        }
    }

    private static List<X509Certificate> listRemoteCertificates(Channel channel) {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        try {
            return handler == null
                    ? List.of()
                    : Stream.of(handler.engine().getSession().getPeerCertificates())
                            .map(X509Certificate.class::cast)
                            .toList();
        } catch (SSLPeerUnverifiedException _) {
            return List.of();
        }
    }

    private static X509TrustManager createTrustManager(List<X509Certificate> authorities)
            throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (X509Certificate authority : authorities) {
            store.setCertificateEntry("authority-" + store.size(), authority);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }

    /** Names the loop that runs the tasks of the TLS handler of {@code channel}. Call when the channel moves. */
    public static void setLoop(Channel channel, IoLoop loop) {
        channel.attr(LOOP).set(loop);
    }
}
