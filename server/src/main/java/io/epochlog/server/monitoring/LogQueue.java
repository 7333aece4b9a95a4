package io.epochlog.server.monitoring;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.spi.ILoggingEvent;
import io.epochlog.kafka.audit.AuditLog;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;

/** The queue of the log's thread. Its last fifth is reserved for warnings and audit events, and the log says when it has dropped some. */
final class LogQueue extends AsyncAppender {
    /** An audit line can be long, so the number of events alone does not bound the memory. */
    private static final long MAX_BACKLOG_CHARACTERS = 16 << 20;

    /** Counts since the queue was last empty. */
    private final AtomicLong backlogCharacters = new AtomicLong();

    private final AtomicLong droppedCount = new AtomicLong();

    @Override
    protected boolean isDiscardable(ILoggingEvent event) {
        return super.isDiscardable(event) && !event.getLoggerName().equals(AuditLog.class.getName());
    }

    @Override
    protected void append(ILoggingEvent event) {
        if (getNumberOfElementsInQueue() == 0) {
            backlogCharacters.set(0);
        }
        if (backlogCharacters.get() > MAX_BACKLOG_CHARACTERS
                || getRemainingCapacity() == 0
                || (getRemainingCapacity() < getDiscardingThreshold() && isDiscardable(event))) {
            droppedCount.incrementAndGet();
            return;
        }
        backlogCharacters.addAndGet(String.valueOf(event.getFormattedMessage()).length());
        super.append(event);
        long count = getRemainingCapacity() > getDiscardingThreshold() ? droppedCount.getAndSet(0) : 0;
        if (count > 0) {
            LoggerFactory.getLogger(LogQueue.class)
                    .warn("Dropped eventCount={} log events, because standard output was too slow", count);
        }
    }
}
