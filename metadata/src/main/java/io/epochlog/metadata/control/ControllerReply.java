package io.epochlog.metadata.control;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.runtime.codec.WireTag;
import java.util.List;
import java.util.UUID;

/** The answer to a {@link ControllerRequest}. Any request can be answered with {@link Failure}. */
public sealed interface ControllerReply {
    @WireTag(1)
    record Success() implements ControllerReply {}

    /** {@code message} names the cause, for the user. */
    @WireTag(2)
    record Failure(ControllerError error, String message) implements ControllerReply {}

    @WireTag(3)
    record TopicCreated(UUID topicId, int partitionCount, int replicationFactor) implements ControllerReply {}

    @WireTag(4)
    record ProducerIdBlock(long firstProducerId, int count) implements ControllerReply {}

    /** The requested epoch, its parent and so on, for a bounded number of steps. Empty if the epoch never started. */
    @WireTag(5)
    record Lineage(List<LineageEntry> entries) implements ControllerReply {}
}
