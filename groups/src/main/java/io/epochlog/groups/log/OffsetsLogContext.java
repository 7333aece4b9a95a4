package io.epochlog.groups.log;

import io.epochlog.groups.api.GroupSettings;
import io.epochlog.groups.common.GroupMetrics;
import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.runtime.EventLoop;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/** What the offsets logs of one broker need from the group thread. */
public interface OffsetsLogContext {
    EventLoop getLoop();

    GroupSettings getSettings();

    GroupMetrics getMetrics();

    TopicCatalog getTopics();

    /** Counts and logs a refusal at a memory limit, since most responses have no field for {@code message}. */
    ApiException recordRefusal(Errors error, String message);
}
