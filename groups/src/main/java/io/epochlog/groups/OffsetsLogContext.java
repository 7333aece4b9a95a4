package io.epochlog.groups;

import io.epochlog.runtime.EventLoop;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/** What the offsets logs of one broker need from the group thread. */
interface OffsetsLogContext {
    EventLoop getLoop();

    GroupSettings getSettings();

    GroupMetrics getMetrics();

    TopicCatalog getTopics();

    PartitionCommitTimes getCommitTimes();

    /** Counts and logs a refusal at a memory limit, since most responses have no field for {@code message}. */
    ApiException recordRefusal(Errors error, String message);
}
