package io.epochlog.kafka.admin;

import io.epochlog.kafka.common.ApiError;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;

/**
 * The entries of an admin request, by the resource that they name. Two entries for one resource are ambiguous and probably
 * a mistake, so the resource gets one error and neither is executed.
 */
final class DuplicateEntries<E> {
    static final ApiError ERROR =
            new ApiError(Errors.INVALID_REQUEST, "the request names this resource more than once");

    private final Function<E, Object> keyExtractor;
    private final Map<OrderedKey, E> firstEntries = new LinkedHashMap<>();
    private final Set<OrderedKey> duplicateKeys = new HashSet<>();

    DuplicateEntries(Iterable<E> entries, Function<E, Object> keyExtractor) {
        this.keyExtractor = keyExtractor;
        for (E entry : entries) {
            OrderedKey key = new OrderedKey(keyExtractor.apply(entry));
            if (firstEntries.putIfAbsent(key, entry) != null) {
                duplicateKeys.add(key);
            }
        }
    }

    /** Returns the first entry of each resource, in request order. */
    Collection<E> getDistinctEntries() {
        return firstEntries.values();
    }

    boolean isDuplicate(E entry) {
        return duplicateKeys.contains(new OrderedKey(keyExtractor.apply(entry)));
    }

    /** An order keeps a hash map fast when a client sends keys with equal hash codes. */
    private record OrderedKey(Object value) implements Comparable<OrderedKey> {
        @Override
        public int compareTo(OrderedKey other) {
            return value.toString().compareTo(other.value.toString());
        }
    }
}
