package io.epochlog.replication.common;

import io.epochlog.storage.common.Prefetch;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads the state of many partitions into the CPU cache before they are processed. A partition is used too rarely to stay
 * there, and following its references costs one memory latency for each. Here each pass loads one level of all partitions,
 * so the misses of a pass overlap (journal/append-path.md). Confined to the state thread.
 */
public final class PrefetchBatch {
    /** With more partitions, the first ones would leave the cache again before their use. */
    public static final int MAX_TARGET_COUNT = 256;

    private final @Nullable Target[] targets = new Target[MAX_TARGET_COUNT];
    private int targetCount;

    /** The entry point to one partition's state. It is a class, so that the passes need no virtual call. */
    public abstract static class Target {
        private Object[] workingSet = {};

        /** Sets the objects that processing this target uses, whatever the path of references to them. */
        public final void setWorkingSet(List<Object> objects) {
            workingSet = objects.toArray();
        }

        final void prefetchWorkingSet() {
            Prefetch.loadObjects(workingSet);
        }

        /** Loads memory whose address changes: at {@code depth} 0 what the working set refers to, at 1 what that refers to. */
        public void prefetchReferences(int depth) {}
    }

    public boolean isFull() {
        return targetCount == MAX_TARGET_COUNT;
    }

    public void addTarget(Target target) {
        targets[targetCount++] = target;
    }

    /** Loads the added targets and {@code depthCount} levels of their references, and removes them. */
    public void loadTargets(int depthCount) {
        for (int index = 0; index < targetCount; index++) {
            Prefetch.loadObject(targets[index]);
        }
        for (int index = 0; index < targetCount; index++) {
            Prefetch.loadObject(getTarget(index).workingSet);
        }
        for (int index = 0; index < targetCount; index++) {
            getTarget(index).prefetchWorkingSet();
        }
        for (int depth = 0; depth < depthCount; depth++) {
            for (int index = 0; index < targetCount; index++) {
                getTarget(index).prefetchReferences(depth);
            }
        }
        Arrays.fill(targets, 0, targetCount, null);
        targetCount = 0;
    }

    private Target getTarget(int index) {
        return Objects.requireNonNull(targets[index]);
    }
}
