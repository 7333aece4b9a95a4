package io.epochlog.groups.kafka;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection.Element;
import org.jspecify.annotations.Nullable;

/**
 * The keyed arrays of Kafka's messages, once {@link KeyedCollectionInstaller} has run. Elements keep their insertion order,
 * and keys may repeat. Parsing, building and writing a message hash no key; the first lookup builds an index. The public
 * members are those that Kafka's classes link against. Not thread-safe.
 */
public class KeyedCollection<E extends Element> extends AbstractCollection<E> {
    private final List<E> elements;

    private @Nullable Map<Integer, List<E>> elementsByHash;

    /** Differs from the number of elements after a removal, which invalidates the index. */
    private int indexedCount;

    public KeyedCollection() {
        this(0);
    }

    public KeyedCollection(int expectedCount) {
        elements = new ArrayList<>(expectedCount);
    }

    public KeyedCollection(Iterator<E> source) {
        this(0);
        source.forEachRemaining(elements::add);
    }

    @Override
    public final boolean add(E element) {
        elements.add(element);
        if (elementsByHash != null) {
            addToIndex(elementsByHash, element);
        }
        return true;
    }

    /** Returns the first element with the key of {@code key}, or null. */
    public final @Nullable E find(E key) {
        return streamMatches(key).findFirst().orElse(null);
    }

    public final List<E> findAll(E key) {
        return streamMatches(key).toList();
    }

    public final List<E> valuesList() {
        return Collections.unmodifiableList(elements);
    }

    @Override
    public final Iterator<E> iterator() {
        return elements.iterator();
    }

    @Override
    public final boolean removeIf(Predicate<? super E> filter) {
        return elements.removeIf(filter);
    }

    @Override
    public final int size() {
        return elements.size();
    }

    @Override
    public final boolean equals(@Nullable Object other) {
        return other instanceof KeyedCollection<?> collection && elements.equals(collection.elements);
    }

    @Override
    public final int hashCode() {
        return elements.hashCode();
    }

    /** The hash code of a generated element covers only its key. */
    private Stream<E> streamMatches(E key) {
        if (elementsByHash == null || indexedCount != elements.size()) {
            elementsByHash = new HashMap<>();
            indexedCount = 0;
            for (E element : elements) {
                addToIndex(elementsByHash, element);
            }
        }
        return elementsByHash.getOrDefault(key.hashCode(), List.of()).stream().filter(key::elementKeysAreEqual);
    }

    private void addToIndex(Map<Integer, List<E>> index, E element) {
        index.computeIfAbsent(element.hashCode(), _ -> new ArrayList<>(1)).add(element);
        indexedCount++;
    }
}
