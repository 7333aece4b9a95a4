package io.epochlog.groups.offsets;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The distinct keys of a larger collection, such as the topics of all groups' offsets. A search tests each key once, and reads the
 * collection only if one matches. Unlike an index, it takes no memory for each element. Confined to the group thread.
 */
public final class KeyCounts<K> {
    private final Map<K, Integer> countsByKey = new LinkedHashMap<>();

    /** Returns whether no other element has {@code key}. */
    public boolean addKey(K key) {
        return countsByKey.merge(key, 1, Integer::sum) == 1;
    }

    /** Returns whether no other element has {@code key}. */
    public boolean removeKey(K key) {
        return countsByKey.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1) == null;
    }

    public Stream<K> streamKeys() {
        return countsByKey.keySet().stream();
    }

    public long countElements(Predicate<K> condition) {
        return countsByKey.entrySet().stream()
                .filter(entry -> condition.test(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    /** Returns those {@code elements} whose key meets {@code condition}. */
    public <E> List<E> selectElements(Predicate<K> condition, Supplier<Stream<E>> elements, Function<E, K> keyGetter) {
        Set<K> keys = streamKeys().filter(condition).collect(Collectors.toSet());
        return keys.isEmpty()
                ? List.of()
                : elements.get()
                        .filter(element -> keys.contains(keyGetter.apply(element)))
                        .toList();
    }
}
