package io.epochlog.metadata.control;

import java.util.UUID;

/**
 * R17: a deleted topic that can be undeleted.
 *
 * @param needsNewName whether its name has had a successor
 */
public record HiddenTopic(
        UUID topicId, String name, int partitionCount, long ageMs, long remainingMs, boolean needsNewName) {}
