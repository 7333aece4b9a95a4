package io.epochlog.replication.leader;

import io.epochlog.replication.api.LeaderListener;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.storage.common.Prefetch;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The listeners of one leader. A listener may add or remove listeners while it is notified. Confined to the state thread. */
final class LeaderListeners {
    private static final LeaderListener[] NO_LISTENERS = {};

    private final PartitionLeader leader;
    private final Set<LeaderListener> listeners = new ObjectLinkedOpenHashSet<>(4);

    /** A copy of {@code listeners} to iterate over, or null after a change. */
    private LeaderListener @Nullable [] snapshot;

    private int changeCount;

    LeaderListeners(PartitionLeader leader) {
        this.leader = leader;
    }

    void addListener(LeaderListener listener) {
        listeners.add(listener);
        snapshot = null;
        changeCount++;
    }

    void removeListener(LeaderListener listener) {
        listeners.remove(listener);
        snapshot = null;
        changeCount++;
    }

    /** Loads the array of the listeners at {@code depth} 0, and else the listeners. */
    void prefetchListeners(int depth) {
        if (depth == 0 || snapshot == null) {
            Prefetch.loadObject(snapshot);
        } else {
            Prefetch.loadObjects(snapshot);
        }
    }

    void notifyListeners(BiConsumer<LeaderListener, PartitionLeader> event) {
        if (snapshot == null) {
            snapshot = listeners.toArray(NO_LISTENERS);
        }
        int initialChangeCount = changeCount;
        for (LeaderListener listener : snapshot) {
            if (changeCount == initialChangeCount || listeners.contains(listener)) {
                event.accept(listener, leader);
            }
        }
    }
}
