package io.epochlog.bench.cluster;

import io.epochlog.bench.client.RunContext;
import io.epochlog.bench.common.BenchException;
import io.epochlog.bench.workload.Fault;
import io.epochlog.launcher.ExternalCommand;
import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Injects a workload's faults on time. Each broker has its own thread, so a slow restart delays no other broker. */
public final class FaultInjector implements AutoCloseable {
    private static final long PROBE_PREPARATION_US = 2_000_000;

    private final RunContext context;
    private final TopicAdmin admin;
    private final LocalCluster cluster;
    private final Consumer<String> progress;
    private final List<Thread> threads = new ArrayList<>();
    private final List<Thread> probes = new CopyOnWriteArrayList<>();

    public FaultInjector(RunContext context, LocalCluster cluster, TopicAdmin admin, Consumer<String> progress) {
        this.admin = admin;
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
        // The load has ended, so a probe that still waits has no result.
        probes.forEach(Thread::interrupt);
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
                long faultUs = (long) (1e6 * (context.workload().schedule().warmupSeconds() + fault.atSeconds()));
                if ((fault.action() == Fault.Action.KILL || fault.action() == Fault.Action.PAUSE)
                        && cluster.getClientSettings().isEmpty()) {
                    context.clock().sleepUntil(faultUs - PROBE_PREPARATION_US);
                    probes.add(
                            Thread.ofPlatform().daemon().name("bench-probe").start(() -> probeLeaders(fault, faultUs)));
                }
                context.clock().sleepUntil(faultUs);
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

    /** Runs on its own thread, because an earlier fault can delay the description of the topics. */
    private void probeLeaders(Fault fault, long faultUs) {
        try {
            LeaderProbe probe = new LeaderProbe(
                    admin.describeTopics().values(),
                    cluster.getBrokers().get(fault.brokerIndex()).id());
            if (context.clock().getTimeUs() < faultUs) {
                context.clock().sleepUntil(faultUs);
                probe.awaitLeaders(System.nanoTime())
                        .ifPresent(timeMs -> context.statistics().recordNewLeaders(fault, timeMs));
            }
        } catch (InterruptedException | BenchException _) {
            // The report omits the figure.
        }
    }

    private void runAdminCommand(String... arguments) {
        List<String> command = new ArrayList<>(Installation.createCommand(arguments));
        command.add("--bootstrap-server=" + cluster.getBootstrapServers());
        if (!cluster.getClientSettings().isEmpty()) {
            command.add("--command-config=" + cluster.getSecurity().getClientConfigFile());
        }
        ExternalCommand.runChecked(command.toArray(String[]::new));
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
            case DRAIN -> runAdminCommand("broker", "drain", Integer.toString(nodeId));
            case REBALANCE -> {
                cluster.addBroker(cluster.getSpec().brokerCpus().isEmpty() ? null : CpuAffinity.getCurrentCpuList());
                cluster.waitUntilHealthy();
                runAdminCommand("cluster", "rebalance", "--execute");
            }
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
