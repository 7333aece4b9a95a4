package io.epochlog.server.monitoring;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Turns an exception that MicroRaft swallows into a failure of the process. MicroRaft catches whatever its handlers, its
 * transport and its state machine throw, logs it at ERROR, and continues with a half-applied change. The log is the only
 * hook that covers all of them. Runs on the thread that logs, so that the thread does no further work.
 */
public final class SwallowedFailureAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
    private final Consumer<Throwable> failureHandler;

    private SwallowedFailureAppender(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
    }

    /** Call after {@link Logging#configureLogging}, which removes all appenders. */
    public static SwallowedFailureAppender attachToRaftLogger(Consumer<Throwable> failureHandler) {
        Logger logger = (Logger) LoggerFactory.getLogger(Logging.RAFT_LOGGER);
        SwallowedFailureAppender appender = new SwallowedFailureAppender(failureHandler);
        appender.setContext(logger.getLoggerContext());
        appender.start();
        logger.addAppender(appender);
        return appender;
    }

    @Override
    protected void append(ILoggingEvent event) {
        if (event.getLevel().equals(Level.ERROR) && event.getThrowableProxy() instanceof ThrowableProxy proxy) {
            failureHandler.accept(new IllegalStateException(
                    "MicroRaft failed: " + event.getFormattedMessage(), proxy.getThrowable()));
        }
    }
}
