package io.epochlog.groups;

import java.util.function.Supplier;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/**
 * Bounds the work and the response of a request that names many groups. Groups beyond the budget get a retriable error, so a client
 * receives them in later responses. Confined to the group thread.
 */
final class ResponseBudget {
    private static final int MAX_RESPONSE_BYTES = 8 << 20;

    /** Each group without members gets a state machine, which takes about 12 microseconds. */
    private static final int MAX_GROUP_COUNT = 5_000;

    private final short version;
    private long usedBytes;
    private int groupCount;

    ResponseBudget(short version) {
        this.version = version;
    }

    /** Returns the result of {@code reader}, or throws if the earlier results have used up the budget. */
    <T extends Message> T readWithinBudget(Supplier<T> reader) {
        if (usedBytes > MAX_RESPONSE_BYTES || ++groupCount > MAX_GROUP_COUNT) {
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
        }
        T result = reader.get();
        try {
            usedBytes += result.size(new ObjectSerializationCache(), version);
        } catch (RuntimeException exception) {
            throw new InvalidRequestException(
                    "A string of the request is too long to be repeated in the response", exception);
        }
        return result;
    }
}
