package io.epochlog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import io.microraft.impl.handler.AppendEntriesRequestHandler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

final class SwallowedFailureAppenderTest {
    private final List<Throwable> failures = new ArrayList<>();
    private final SwallowedFailureAppender appender = SwallowedFailureAppender.attachToRaftLogger(failures::add);
    private final org.slf4j.Logger handlerLogger = LoggerFactory.getLogger(AppendEntriesRequestHandler.class);

    @AfterEach
    void detachAppender() {
        ((Logger) LoggerFactory.getLogger(Logging.RAFT_LOGGER)).detachAppender(appender);
    }

    @Test
    void reportsExceptionThatHandlerSwallows() {
        IllegalStateException cause = new IllegalStateException("expected");
        handlerLogger.error("a handler failed", cause);

        assertThat(failures).hasSize(1);
        assertThat(failures.getFirst()).hasCause(cause).hasMessageContaining("a handler failed");
    }

    @Test
    void ignoresWarningsAndErrorsWithoutException() {
        handlerLogger.warn("a warning", new IllegalStateException("expected"));
        handlerLogger.error("a stale response");

        assertThat(failures).isEmpty();
    }
}
