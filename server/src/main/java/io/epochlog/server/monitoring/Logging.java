package io.epochlog.server.monitoring;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.spi.StackTraceElementProxy;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import io.epochlog.kafka.audit.AuditLog;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Configures a node's log: one line per event on standard output. A separate thread writes it and events are dropped
 * when its queue is full, because a full pipe or a slow disk must not block the state thread.
 */
public final class Logging {
    static final String RAFT_LOGGER = "io.microraft";

    private static final int QUEUE_SIZE = 8192;
    /** None logs at the debug level, at which the S3 client would print its signed headers and the records. */
    private static final List<String> LIBRARY_LOGGERS =
            List.of("org.apache.kafka", "io.netty", "software.amazon", "org.apache.hc");

    private Logging() {}

    public static void configureLogging(boolean json) {
        LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
        context.reset();

        ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
        console.setContext(context);
        console.setEncoder(json ? createJsonEncoder() : createTextEncoder());
        console.start();
        AsyncAppender queue = new LogQueue();
        queue.setContext(context);
        queue.setQueueSize(QUEUE_SIZE);
        queue.setNeverBlock(true);
        queue.addAppender(console);
        queue.start();
        context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(queue);
        setLevel("info");
    }

    public static void setLevel(String levelName) {
        LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
        Level level = Level.toLevel(levelName);
        context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(level);
        Level libraryLevel = level.isGreaterOrEqual(Level.INFO) ? Level.WARN : Level.INFO;
        context.getLogger(AuditLog.class).setLevel(Level.INFO);
        // MicroRaft warns about every routine election.
        context.getLogger(RAFT_LOGGER).setLevel(libraryLevel.equals(Level.WARN) ? Level.ERROR : libraryLevel);
        LIBRARY_LOGGERS.forEach(name -> context.getLogger(name).setLevel(libraryLevel));
        // Netty warns on a host with only loopback, but uses the MAC address only to name channels.
        context.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
        // Netty warns, without a rate limit, about each closed TLS connection that had unsent output.
        context.getLogger("io.netty.handler.ssl.SslHandler").setLevel(Level.ERROR);
    }

    /** Writes the queued events, for at most a second, and stops logging. */
    public static void stopLogging() {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
    }

    /** Escapes control characters and line separators, so that text from a client cannot forge a log line. */
    public static String escapeText(@Nullable String text) {
        StringBuilder escaped = new StringBuilder();
        String.valueOf(text).codePoints().forEach(codePoint -> {
            switch (Character.getType(codePoint)) {
                case Character.CONTROL, Character.FORMAT, Character.LINE_SEPARATOR, Character.PARAGRAPH_SEPARATOR ->
                    escaped.append("\\u%04x".formatted(codePoint));
                default -> escaped.appendCodePoint(codePoint);
            }
        });
        return escaped.toString();
    }

    private static Encoder<ILoggingEvent> createTextEncoder() {
        LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
        encoder.setLayout(new LineLayout());
        encoder.setCharset(StandardCharsets.UTF_8);
        return encoder;
    }

    private static Encoder<ILoggingEvent> createJsonEncoder() {
        JsonEncoder encoder = new JsonEncoder();
        encoder.setWithFormattedMessage(true);
        encoder.setWithMessage(false);
        encoder.setWithArguments(false);
        encoder.setWithContext(false);
        encoder.setWithMDC(false);
        encoder.setWithSequenceNumber(false);
        encoder.setWithNanoseconds(false);
        return encoder;
    }

    static final class LineLayout extends LayoutBase<ILoggingEvent> {
        private static final DateTimeFormatter TIME_FORMAT =
                DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ss.SSS'Z'").withZone(ZoneOffset.UTC);

        @Override
        public String doLayout(ILoggingEvent event) {
            String loggerName = event.getLoggerName();
            StringBuilder text = new StringBuilder("%s %-5s [%s] %s: %s\n"
                    .formatted(
                            TIME_FORMAT.format(event.getInstant()),
                            event.getLevel(),
                            event.getThreadName(),
                            loggerName.substring(loggerName.lastIndexOf('.') + 1),
                            escapeText(event.getFormattedMessage())));
            for (IThrowableProxy cause = event.getThrowableProxy(); cause != null; cause = cause.getCause()) {
                text.append("  caused by %s: %s\n".formatted(cause.getClassName(), escapeText(cause.getMessage())));
                for (StackTraceElementProxy frame : cause.getStackTraceElementProxyArray()) {
                    text.append("    ").append(frame.getSTEAsString()).append('\n');
                }
            }
            return text.toString();
        }
    }
}
