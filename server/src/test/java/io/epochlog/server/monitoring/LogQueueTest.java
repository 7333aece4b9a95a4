package io.epochlog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LogQueueTest {
    @Test
    void boundsTheBacklogOfLongLinesWhileOutputIsBlocked() {
        LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
        CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
        AppenderBase<ILoggingEvent> output = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                unblocked.join();
            }
        };
        output.start();
        LogQueue queue = new LogQueue();
        queue.setContext(context);
        queue.addAppender(output);
        queue.start();
        String message = "x".repeat(1 << 20);
        try {
            for (int count = 0; count < 100; count++) {
                queue.doAppend(new LoggingEvent("", context.getLogger("test"), Level.WARN, message, null, null));
            }
            assertThat(queue.getNumberOfElementsInQueue()).isLessThanOrEqualTo(17);
        } finally {
            unblocked.complete(true);
            queue.stop();
        }
    }
}
