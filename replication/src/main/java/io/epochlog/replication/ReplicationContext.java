package io.epochlog.replication;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.retention.RetentionChannel;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.NodeRuntime;
import io.epochlog.storage.LogStore;

/** What the roles of one broker incarnation share. */
record ReplicationContext(
        BrokerIncarnation identity,
        NodeRuntime runtime,
        ReplicationSettings settings,
        ControllerChannel controller,
        LogStore store,
        ActiveClock clock,
        MedianClock medianClock,
        ProposalSender proposals,
        RetentionChannel retentionChannel,
        ReplicationMetrics metrics) {
    EventLoop getLoop() {
        return runtime.loop();
    }

    boolean isConfirmedByController() {
        return getLoop().getMonotonicMs() - controller.getLastConfirmationMs()
                < ReplicationSettings.CONFIRMATION_TIMEOUT_MS;
    }

    /** R11: returns the stamp for batches that are appended now. */
    long getAppendTimeMs() {
        return medianClock.getAppendTimeMs();
    }
}
