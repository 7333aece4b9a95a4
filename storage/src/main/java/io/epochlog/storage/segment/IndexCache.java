package io.epochlog.storage.segment;

import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parsed elements of recently used ranges of index files, up to a total count. Confined to one thread. */
public final class IndexCache<T> {
    /** The key and the map's entry take as much heap as this many elements. */
    private static final int RANGE_WEIGHT = 4;

    private final int maxWeight;
    private final LinkedHashMap<Key, Value<T>> ranges = new LinkedHashMap<>(16, 0.75f, true);
    private int weight;

    private record Key(String path, int position) {}

    private record Value<T>(IndexCursor end, List<T> elements) {
        int getWeight() {
            return RANGE_WEIGHT + elements.size();
        }
    }

    public IndexCache(int maxElementCount) {
        maxWeight = maxElementCount;
    }

    /** Returns null unless the range is cached with the same {@code end}, which moves while a segment grows. */
    public @Nullable List<T> findElements(String path, int position, IndexCursor end) {
        Value<T> value = ranges.get(new Key(path, position));
        return value != null && value.end().equals(end) ? value.elements() : null;
    }

    public void putElements(String path, int position, IndexCursor end, List<T> elements) {
        Value<T> value = new Value<>(end, elements);
        Value<T> replaced = ranges.put(new Key(path, position), value);
        weight += value.getWeight() - (replaced == null ? 0 : replaced.getWeight());
        while (weight > maxWeight) {
            weight -= ranges.pollFirstEntry().getValue().getWeight();
        }
    }

    public void evictFile(String path) {
        ranges.keySet().removeIf(key -> key.path().equals(path));
        weight = ranges.values().stream().mapToInt(Value::getWeight).sum();
    }
}
