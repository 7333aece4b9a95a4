package io.epochlog.storage.scrub;

import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.StoreState;
import io.epochlog.storage.segment.Extent;
import io.epochlog.storage.segment.ExtentSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Finds the extents that are missing at start-up, or whose inode changed after {@code verifiedTimeMs}. Logs share extents, so one
 * search serves all. Call its methods on the state thread; the lookups run on the maintenance thread.
 */
final class ChangedExtentSearch {
    private static final int LOOKUPS_PER_TASK = 256;

    private final StoreContext context;
    private final long verifiedTimeMs;
    private final ExtentSet extents = new ExtentSet();
    private final NavigableSet<Long> changedIds = new TreeSet<>();
    private final List<Consumer<NavigableSet<Long>>> callbacks = new ArrayList<>();
    private boolean complete;

    ChangedExtentSearch(StoreContext context, StoreState state, long verifiedTimeMs) {
        this.context = context;
        this.verifiedTimeMs = verifiedTimeMs;
        for (LogState log : state.getLogs()) {
            log.getStoredLog().segments().forEach(segment -> segment.addExtentsTo(extents));
        }
        complete = extents.isEmpty();
        if (!complete) {
            context.threads().getMaintenanceThread().execute(() -> checkExtentsFrom(0));
        }
    }

    boolean mayFindChanges() {
        return !complete || !changedIds.isEmpty();
    }

    /** Passes the IDs of the changed extents to {@code callback}, possibly inside the call. */
    void awaitResult(Consumer<NavigableSet<Long>> callback) {
        if (complete) {
            callback.accept(changedIds);
        } else {
            callbacks.add(callback);
        }
    }

    private void checkExtentsFrom(long minId) {
        ExtentSet excluded = new ExtentSet();
        long extentId = extents.findNextId(minId, excluded);
        for (int count = 0; count < LOOKUPS_PER_TASK && extentId >= 0; count++) {
            if (isChanged(extentId)) {
                changedIds.add(extentId);
            }
            extentId = extents.findNextId(extentId + 1, excluded);
        }
        long nextId = extentId;
        if (nextId >= 0) {
            context.threads().getMaintenanceThread().execute(() -> checkExtentsFrom(nextId));
        } else {
            context.loop().execute(this::completeSearch);
        }
    }

    private boolean isChanged(long extentId) {
        try {
            return context.disk().getFileTimes(Extent.getPath(extentId)).changeTimeMs() > verifiedTimeMs;
        } catch (IOException e) {
            return true;
        }
    }

    private void completeSearch() {
        complete = true;
        callbacks.forEach(callback -> callback.accept(changedIds));
        callbacks.clear();
    }
}
