package io.epochlog.testkit;

import io.epochlog.runtime.objectstore.ObjectStore;
import io.epochlog.runtime.objectstore.ObjectStoreException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A bucket that all nodes of a {@link Simulation} share. Its requests outlive the process that sent them. */
public final class SimulatedObjectStore implements ObjectStore {
    public static final long REQUEST_TIMEOUT_MS = 500;

    private static final long MAX_LATENCY_NANOS = 5_000_000;
    private static final long MAX_DELAY_MS = 4_000;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final NavigableMap<String, ByteBuffer> objects;

    /** This store and its views. */
    private final List<SimulatedObjectStore> views;

    private final Map<Fault, Long> faultCounts = new EnumMap<>(Fault.class);
    private List<Fault> enabledFaults = List.of();
    private int faultPercent;
    private boolean stopped;
    private long changeCount;
    private long responseDelayNanos;
    private Optional<String> incompatibility = Optional.empty();

    /** What can happen to one request. */
    public enum Fault {
        /** It takes effect up to 4 s later, usually after its timeout. */
        DELAY,
        LOST_REQUEST,
        LOST_RESPONSE,
        /** It succeeds, and takes effect again up to 4 s later. */
        REPETITION,
        /** One bit of a GET's response flips, or one of a PUT's content before its checksum is computed. */
        CORRUPTION
    }

    public SimulatedObjectStore(Simulation simulation, long seed) {
        this(simulation, seed, new TreeMap<>(), new ArrayList<>());
    }

    private SimulatedObjectStore(
            Simulation simulation,
            long seed,
            NavigableMap<String, ByteBuffer> objects,
            List<SimulatedObjectStore> views) {
        this.simulation = simulation;
        this.objects = objects;
        this.views = views;
        random = new SplittableRandom(seed);
        views.add(this);
    }

    /** Returns the same bucket for the nodes of {@code other}, with faults of its own. */
    public SimulatedObjectStore createView(Simulation other) {
        return new SimulatedObjectStore(other, other.getSeed(), objects, views);
    }

    /** Gives {@code percent} of the later requests one of {@code faults}. */
    public void setFaults(List<Fault> faults, int percent) {
        enabledFaults = faults;
        faultPercent = faults.isEmpty() ? 0 : percent;
    }

    /** While the store is stopped, every new request is lost. */
    public void setStopped(boolean newStopped) {
        stopped = newStopped;
    }

    /** Delays each later response by {@code delayMs}, without a timeout. */
    public void setResponseDelayMs(long delayMs) {
        responseDelayNanos = delayMs * 1_000_000;
    }

    /** Sets the result of {@link #findIncompatibility}. */
    public void setIncompatibility(String cause) {
        incompatibility = Optional.of(cause);
    }

    public void clearIncompatibility() {
        incompatibility = Optional.empty();
    }

    /** Returns the live content, which a test may change. */
    public NavigableMap<String, ByteBuffer> getObjects() {
        return objects;
    }

    /** Returns how many PUT and DELETE requests have taken effect. */
    public long getChangeCount() {
        long count = 0;
        for (SimulatedObjectStore view : views) {
            count += view.changeCount;
        }
        return count;
    }

    /** Like {@link #getChangeCount}, without the requests to other views. */
    public long getOwnChangeCount() {
        return changeCount;
    }

    public long getFaultCount(Fault fault) {
        return faultCounts.getOrDefault(fault, 0L);
    }

    @Override
    public String getBucketName() {
        return "simulated";
    }

    @Override
    public CompletableFuture<Optional<String>> findIncompatibility() {
        return sendRequest("LIST ", drawFault(), () -> incompatibility);
    }

    @Override
    public CompletableFuture<Void> putObject(String key, List<ByteBuffer> parts) {
        Fault fault = drawFault();
        ByteBuffer content = ByteBuffer.allocate(
                parts.stream().mapToInt(ByteBuffer::remaining).sum());
        parts.forEach(part -> content.put(part.duplicate()));
        corruptIfDrawn(fault, content.flip());
        return sendRequest("PUT " + key, fault, () -> {
                    changeCount++;
                    objects.put(key, content);
                    return key;
                })
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<ByteBuffer> readRange(String key, long position, int length, byte @Nullable [] target) {
        Fault fault = drawFault();
        return sendRequest("GET " + key, fault, () -> {
                    ByteBuffer content = objects.get(key);
                    if (content == null || position >= content.limit()) {
                        throw new ObjectStoreException("key=" + key + " has no byte at position=" + position);
                    }
                    ByteBuffer range = ByteBuffer.allocate((int) Math.min(length, content.limit() - position));
                    corruptIfDrawn(fault, range.put(0, content, (int) position, range.limit()));
                    return range;
                })
                .thenApply(range -> target == null
                        ? range
                        : ByteBuffer.wrap(target).put(range).flip());
    }

    @Override
    public CompletableFuture<Long> findObjectSize(String key) {
        return sendRequest("HEAD " + key, drawFault(), () -> {
            ByteBuffer content = objects.get(key);
            return content == null ? -1L : content.limit();
        });
    }

    @Override
    public CompletableFuture<List<String>> listKeys(String prefix, String startAfterKey, int maxCount) {
        return sendRequest(
                "LIST " + prefix,
                drawFault(),
                () -> objects.tailMap(prefix, true).keySet().stream()
                        .takeWhile(key -> key.startsWith(prefix))
                        .filter(key -> key.compareTo(startAfterKey) > 0)
                        .limit(maxCount)
                        .toList());
    }

    @Override
    public CompletableFuture<Void> deleteObjects(List<String> keys) {
        return sendRequest("DELETE " + keys.getFirst(), drawFault(), () -> {
                    changeCount++;
                    keys.forEach(objects::remove);
                    return keys;
                })
                .thenAccept(_ -> {});
    }

    private @Nullable Fault drawFault() {
        if (stopped) {
            return Fault.LOST_REQUEST;
        }
        return random.nextInt(100) < faultPercent ? enabledFaults.get(random.nextInt(enabledFaults.size())) : null;
    }

    private void corruptIfDrawn(@Nullable Fault fault, ByteBuffer bytes) {
        if (fault == Fault.CORRUPTION && bytes.hasRemaining()) {
            int index = random.nextInt(bytes.limit());
            bytes.put(index, (byte) (bytes.get(index) ^ (1 << random.nextInt(Byte.SIZE))));
        }
    }

    private <T> CompletableFuture<T> sendRequest(String description, @Nullable Fault fault, Supplier<T> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Runnable execution = () -> {
            try {
                T value = operation.get();
                if (fault != Fault.LOST_RESPONSE) {
                    simulation.scheduleNanos(
                            responseDelayNanos + random.nextLong(MAX_LATENCY_NANOS), () -> result.complete(value));
                }
            } catch (ObjectStoreException failure) {
                result.completeExceptionally(failure);
            }
        };
        if (fault != Fault.DELAY && fault != Fault.LOST_REQUEST) {
            simulation.scheduleNanos(random.nextLong(MAX_LATENCY_NANOS), execution);
        }
        if (fault == Fault.DELAY || fault == Fault.REPETITION) {
            simulation.scheduleMs(random.nextLong(MAX_DELAY_MS), execution);
        }
        if (fault != null) {
            faultCounts.merge(fault, 1L, Long::sum);
            simulation.scheduleMs(
                    REQUEST_TIMEOUT_MS,
                    () -> result.completeExceptionally(new ObjectStoreException(description + " timed out")));
        }
        return result;
    }
}
