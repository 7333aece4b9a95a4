package io.epochlog.controller.client;

import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.metadata.Generations;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * R11: the tasks of a broker that wait until enough brokers have persisted a log start, and this broker's reports for that count.
 * Confined to the state thread.
 */
final class LogStartWaiters {
    private final MetadataStore store;
    private final ControllerLinks links;
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private long durableIndex;
    private BrokerMessage.@Nullable ReportPersistence sentReport;

    LogStartWaiters(MetadataStore store, ControllerLinks links) {
        this.store = store;
        this.links = links;
    }

    /** Runs {@code task} once the current image's log starts are durable, possibly inside this call. */
    void awaitDurableLogStarts(Runnable task) {
        if (isDurable(store.getLogStartIndex())) {
            task.run();
        } else {
            waiters.add(new Waiter(store.getLogStartIndex(), task));
            sendChangedReport();
        }
    }

    void raiseDurableIndex(long imageIndex) {
        durableIndex = Math.max(durableIndex, imageIndex);
        runDueTasks();
    }

    void handleNewSession() {
        sentReport = null;
        runDueTasks();
        sendChangedReport();
    }

    void sendChangedReport() {
        BrokerMessage.ReportPersistence report = new BrokerMessage.ReportPersistence(
                store.getPersistedIndex(),
                waiters.isEmpty() ? 0 : waiters.getLast().imageIndex());
        if (store.hasImage() && !links.isActiveBelowVersion(FeatureVersion.V4) && !report.equals(sentReport)) {
            sentReport = report;
            links.sendToActive(report);
        }
    }

    /** Drops the tasks of earlier generations, whose cause the recovery may have undone. */
    private void runDueTasks() {
        while (!waiters.isEmpty() && isDurable(waiters.getFirst().imageIndex())) {
            Waiter waiter = waiters.removeFirst();
            if (Generations.extractFromIndex(waiter.imageIndex())
                    == Math.max(store.getImage().getGeneration(), Generations.extractFromIndex(durableIndex))) {
                waiter.task().run();
            }
        }
    }

    /** A controller before 0.4.0 commits each log start behind a barrier. */
    private boolean isDurable(long imageIndex) {
        return imageIndex <= durableIndex || !store.hasImage() || links.isActiveBelowVersion(FeatureVersion.V4);
    }

    private record Waiter(long imageIndex, Runnable task) {}
}
