package io.epochlog.server.security;

import io.epochlog.server.loop.IoLoop;
import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.Optional;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Adds TLS to channels in one role, as server or as client. Thread-safe. */
public final class TlsContext {
    /** A closed connection must release its buffers even if the other side does not read. */
    private static final long CLOSE_TIMEOUT_MS = 10;

    private final SslContext context;

    TlsContext(SslContext context) {
        this.context = context;
    }

    /** Returns the subject of the other side's verified certificate, or null if it has sent none or TLS is off. */
    public static @Nullable String findRemoteSubject(Channel channel) {
        return findRemoteCertificate(channel)
                .map(certificate -> certificate.getSubjectX500Principal().getName())
                .filter(subject -> !subject.isEmpty())
                .orElse(null);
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

    /**
     * Puts TLS at the front of the pipeline. The caller limits the handshake's duration. Handshakes continue in
     * low-priority tasks of {@code loop}, so that many at once do not lengthen its iterations.
     */
    public void addHandler(Channel channel, IoLoop loop) {
        SslHandler handler = context.newHandler(channel.alloc(), loop::executeAtLowPriority);
        handler.setHandshakeTimeoutMillis(0);
        handler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MS);
        channel.pipeline().addFirst(handler);
    }

    static Optional<X509Certificate> findRemoteCertificate(Channel channel) {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        try {
            return handler == null
                    ? Optional.empty()
                    : Optional.of(
                            (X509Certificate) handler.engine().getSession().getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException _) {
            return Optional.empty();
        }
    }
}
