package io.epochlog.groups;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Limits on the request fields that a group stores. */
final class RequestLimits {
    /** A character takes up to three bytes, and an ID with a UUID appended must fit a record's string of 32,767 bytes. */
    static final int MAX_STRING_LENGTH = 10_000;

    private RequestLimits() {}

    static boolean hasOversizedString(Stream<? extends @Nullable String> strings) {
        return strings.anyMatch(string -> string != null && string.length() > MAX_STRING_LENGTH);
    }
}
