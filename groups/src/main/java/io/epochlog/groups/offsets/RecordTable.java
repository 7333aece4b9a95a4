package io.epochlog.groups.offsets;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A map that is stored in the offsets log, as one record per key. A write holds only the latest value of each key that has
 * changed. Values are immutable. Confined to the group thread.
 */
public final class RecordTable<K, V> {
    private final short keyType;
    private final Codec<K> keyCodec;
    private final Codec<V> valueCodec;
    private final ToLongFunction<V> heapEstimator;
    private final SequencedMap<K, V> values = new LinkedHashMap<>();

    /** The keys that have changed since the last write, each with the value that the log has for it. */
    private final Map<K, Optional<V>> writtenValuesByChangedKey = new LinkedHashMap<>();

    private @Nullable DeltaFormat<V> deltaFormat;
    private short deltaKeyType;
    private Runnable changeListener = () -> {};
    private Consumer<K> additionListener = _ -> {};
    private Consumer<K> removalListener = _ -> {};
    private @Nullable Function<V, K> keyGetter;
    private long heapBytes;

    /** Takes the fields of a record. The value of a tombstone is null. */
    public interface RecordSink {
        void addRecord(byte[] key, byte @Nullable [] value);
    }

    /** Stores the change of a large value as a smaller one. */
    public interface DeltaFormat<V> {
        /** Returns null if {@code current} has to be stored as a whole. */
        @Nullable
        V computeDelta(V written, V current);

        V applyDelta(V written, V delta);
    }

    /** {@code keyType} is negative, unlike Kafka's. {@code heapEstimator} also stands for the size of a value's record. */
    public RecordTable(int keyType, Class<K> keyClass, Codec<V> valueCodec, ToLongFunction<V> heapEstimator) {
        this.keyType = (short) keyType;
        this.keyCodec = Codec.deriveFrom(keyClass);
        this.valueCodec = valueCodec;
        this.heapEstimator = heapEstimator;
    }

    /** Makes a loaded entry use the key that its value contains, instead of a second copy. Returns this table. */
    public RecordTable<K, V> shareKeysWith(Function<V, K> valueKeyGetter) {
        keyGetter = valueKeyGetter;
        return this;
    }

    /** Adds records of {@code newKeyType}, which exist from feature version 5. Returns this table. */
    public RecordTable<K, V> useDeltas(int newKeyType, DeltaFormat<V> format) {
        deltaKeyType = (short) newKeyType;
        deltaFormat = format;
        return this;
    }

    public @Nullable V findValue(K key) {
        return values.get(key);
    }

    /** Returns a view, with the most recently changed value last. */
    public Collection<V> getValues() {
        return Collections.unmodifiableCollection(values.values());
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    /** Counts heap that several values share, and that the estimator therefore omits. */
    public void addSharedBytes(long deltaBytes) {
        heapBytes += deltaBytes;
    }

    /** Changes the map, and adds the change to the next write. Null removes the key. */
    public void putValue(K key, @Nullable V value) {
        writtenValuesByChangedKey.putIfAbsent(key, Optional.ofNullable(values.get(key)));
        storeValue(key, value);
        changeListener.run();
    }

    /** Restores the order of {@link #getValues} after a load, since compaction does not keep it. */
    public void sortValues(Comparator<V> order) {
        values.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(order))
                .map(Map.Entry::copyOf)
                .toList()
                .forEach(entry -> values.putLast(entry.getKey(), entry.getValue()));
    }

    public void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    /** Returns a view of the distinct values of one component of the keys. Call it at most once. */
    public <C> KeyCounts<C> countKeys(Function<K, C> componentGetter) {
        KeyCounts<C> counts = new KeyCounts<>();
        additionListener = key -> counts.addKey(componentGetter.apply(key));
        removalListener = key -> counts.removeKey(componentGetter.apply(key));
        values.keySet().forEach(additionListener);
        return counts;
    }

    public void writeChanges(int featureVersion, RecordSink sink) {
        writtenValuesByChangedKey.forEach((key, written) -> {
            V value = values.get(key);
            V delta = deltaFormat != null && featureVersion >= FeatureVersion.V5 && written.isPresent() && value != null
                    ? deltaFormat.computeDelta(written.get(), value)
                    : null;
            writeRecord(delta == null ? keyType : deltaKeyType, key, delta == null ? value : delta, sink);
        });
        writtenValuesByChangedKey.clear();
    }

    /** Returns a task for each key, which writes the value that the key has when it runs. Run them only after {@link #writeChanges}. */
    public List<Runnable> listCopyTasks(RecordSink sink) {
        return values.keySet().stream()
                .<Runnable>map(key -> () -> writeRecord(keyType, key, values.get(key), sink))
                .toList();
    }

    /** Applies a record from the log, or returns false if it is not of this table. */
    public boolean loadRecord(ByteBuffer key, @Nullable ByteBuffer value) {
        if (deltaFormat != null && key.getShort(0) == deltaKeyType) {
            K decodedKey = keyCodec.decode(key.position(Short.BYTES));
            V written = values.get(decodedKey);
            // Compaction has otherwise removed the earlier record, and its copy follows.
            if (written != null) {
                storeValue(
                        decodedKey, deltaFormat.applyDelta(written, valueCodec.decode(Objects.requireNonNull(value))));
            }
            return true;
        }
        if (key.getShort(0) != keyType) {
            return false;
        }
        V decoded = value == null ? null : valueCodec.decode(value);
        storeValue(
                decoded != null && keyGetter != null
                        ? keyGetter.apply(decoded)
                        : keyCodec.decode(key.position(Short.BYTES)),
                decoded);
        return true;
    }

    private void storeValue(K key, @Nullable V value) {
        V previous = value == null ? values.remove(key) : values.putLast(key, value);
        if ((previous == null) != (value == null)) {
            (value == null ? removalListener : additionListener).accept(key);
        }
        heapBytes += (value == null ? 0 : heapEstimator.applyAsLong(value))
                - (previous == null ? 0 : heapEstimator.applyAsLong(previous));
    }

    private void writeRecord(short recordKeyType, K key, @Nullable V value, RecordSink sink) {
        ByteBuffer keyBytes = keyCodec.encode(key);
        sink.addRecord(
                ByteBuffer.allocate(Short.BYTES + keyBytes.remaining())
                        .putShort(recordKeyType)
                        .put(keyBytes)
                        .array(),
                value == null ? null : Utils.toArray(valueCodec.encode(value)));
    }
}
