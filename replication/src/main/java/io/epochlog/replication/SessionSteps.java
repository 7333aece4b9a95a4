package io.epochlog.replication;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.storage.PartitionLog;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the steps of a replication session that may need a log's archived epochs. */
final class SessionSteps {
    private static final Logger LOG = LoggerFactory.getLogger(SessionSteps.class);
    private static final long RETRY_INTERVAL_MS = 250;

    private SessionSteps() {}

    /**
     * Runs {@code step} once the epochs are readable, if it {@code isDue} then. That can be after its message was handled, so
     * this method and not the network calls {@code disconnect} if the message turns out to be malformed.
     */
    static void runWithEpochHistory(
            EventLoop loop, PartitionLog log, BooleanSupplier isDue, Runnable disconnect, Runnable step) {
        log.runWithEpochHistory(
                () -> {
                    try {
                        if (isDue.getAsBoolean()) {
                            step.run();
                        }
                    } catch (MalformedDataException e) {
                        LOG.warn("Closing a replication connection: {}", e.getMessage());
                        disconnect.run();
                    }
                },
                () -> loop.scheduleMs(
                        RETRY_INTERVAL_MS, () -> runWithEpochHistory(loop, log, isDue, disconnect, step)));
    }
}
