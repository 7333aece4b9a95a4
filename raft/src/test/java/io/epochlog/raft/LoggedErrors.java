package io.epochlog.raft;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.util.ArrayDeque;

/** Collects errors per thread, because MicroRaft logs its exceptions and failed assertions instead of throwing them. */
public final class LoggedErrors extends UnsynchronizedAppenderBase<ILoggingEvent> {
    private static final ThreadLocal<ArrayDeque<String>> ERRORS = ThreadLocal.withInitial(ArrayDeque::new);

    static void failOnLoggedError() {
        String error = ERRORS.get().poll();
        if (error != null) {
            ERRORS.get().clear();
            throw new AssertionError("logged error: " + error);
        }
    }

    @Override
    protected void append(ILoggingEvent event) {
        ERRORS.get().add(event.getFormattedMessage() + "\n" + ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
}
