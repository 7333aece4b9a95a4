package io.epochlog.bench.cluster;

import io.epochlog.bench.client.RunContext;
import io.epochlog.bench.workload.Fault;
import io.epochlog.launcher.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Injects a workload's faults on time. Each broker has its own thread, so a slow restart delays no other broker. */
public final class FaultInjector implements AutoCloseable {
    private final RunContext context;
    private final LocalCluster cluster;
    private final Consumer<String> progress;
    private final List<Thread> threads = new ArrayList<>();

    public FaultInjector(RunContext context, LocalCluster cluster, Consumer<String> progress) {
        this.context = context;
        this.cluster = cluster;
        this.progress = progress;
    }

    /** Call after the clock's start time is set. */
    public void start() {
        context.workload().schedule().faults().stream()
                .collect(Collectors.groupingBy(Fault::brokerIndex))
                .forEach((brokerIndex, faults) -> threads.add(Thread.ofPlatform()
                        .daemon()
                        .name("bench-faults-" + brokerIndex)
                        .start(() -> injectAll(faults))));
    }

    public void awaitCompletion() throws InterruptedException {
        for (Thread thread : threads) {
            thread.join();
        }
    }

    /** Cancels the remaining faults. */
    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        try {
            awaitCompletion();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void injectAll(List<Fault> faults) {
        for (Fault fault : faults) {
            try {
                context.clock()
                        .sleepUntil((long) (1e6 * (context.workload().schedule().warmupSeconds() + fault.atSeconds())));
                progress.accept("fault: " + fault.describe());
                injectFault(fault);
            } catch (InterruptedException e) {
                return;
            } catch (RuntimeException e) {
                context.errors().report("fault '" + fault.describe() + "'", e);
                return;
            }
        }
    }

    private void injectFault(Fault fault) {
        int nodeId = cluster.getBrokers().get(fault.brokerIndex()).id();
        switch (fault.action()) {
            case KILL -> cluster.killNode(nodeId);
            case STOP -> cluster.stopNode(nodeId);
            case RESTART -> cluster.restartNode(nodeId);
            case PAUSE -> cluster.pauseNode(nodeId);
            case RESUME -> cluster.resumeNode(nodeId);
            case SNAPSHOT_DISK -> cluster.snapshotDisk(nodeId);
            case WIPE_RESTART -> {
                cluster.wipeDisk(nodeId);
                cluster.startNode(nodeId);
            }
            case ROLLBACK_RESTART -> {
                cluster.rollbackDisk(nodeId);
                cluster.startNode(nodeId);
            }
        }
    }
}
