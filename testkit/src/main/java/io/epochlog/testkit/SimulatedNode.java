package io.epochlog.testkit;

import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.disk.ProofDirectory;
import io.epochlog.runtime.disk.ProofFile;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.ExitReport;
import io.epochlog.runtime.network.ProtocolVersions;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A machine: disks and metrics that outlive its processes, and at most one running process.
 *
 * <p>A {@link SimulatedCrashError} that escapes a task is a power loss or a kill, an {@link InjectedIoException} stops
 * the process, and any other exception fails the test.
 */
public final class SimulatedNode {
    /** The name of {@link NodeRuntime#loop} for {@link #stallLoops}. */
    public static final String STATE_THREAD_NAME = "state";

    public static final long WALL_CLOCK_ORIGIN_MS = 1_800_000_000_000L;
    private static final long MAX_CLOCK_ORIGIN_NANOS = TimeUnit.DAYS.toNanos(1);

    private static final int SHARD_TASKS_PER_DELAY = 16;

    private final Simulation simulation;
    private final int nodeId;
    private final SplittableRandom random;

    /** One for each shard. */
    private final List<SimulatedDisk> disks = new ArrayList<>();

    private final InMemoryMetrics metrics = new InMemoryMetrics();
    private Host host = new Host("first", new HashMap<>());
    private Host otherHost = new Host("second", new HashMap<>());
    private @Nullable SimulatedProcess process;
    private @Nullable Endpoint endpoint;
    private Runnable stopListener = () -> {};
    private Predicate<RuntimeException> expectedExit = _ -> false;
    private boolean containedFailureExpected;
    private boolean powered = true;
    private long wallClockOffsetMs;
    private long pauseStartMs;
    private int maxProtocolVersion = ProtocolVersions.SUPPORTED.max();
    private long maxThreadDelayNanos = 1_000_000;
    private long fixedThreadDelayNanos;

    SimulatedNode(Simulation simulation, int nodeId, SplittableRandom random) {
        this.simulation = simulation;
        this.nodeId = nodeId;
        this.random = random;
        addDisks(1);
    }

    /** Starts a process. Code whose start-up may hit an injected fault belongs in a task of the returned loop. */
    public NodeRuntime start() {
        Invariants.checkState(process == null, "nodeId=%d is already running", nodeId);
        long clockOriginNanos = random.nextLong(MAX_CLOCK_ORIGIN_NANOS);
        SplittableRandom processRandom = random.split();
        ExitReport exitReport = new ExitReport(nodeId, new UUID(processRandom.nextLong(), processRandom.nextLong()));
        SimulatedProcess started = new SimulatedProcess(simulation, this, exitReport, clockOriginNanos);
        process = started;
        powered = true;
        return new NodeRuntime(
                nodeId,
                exitReport.computeProcessId(),
                started.getStateLoop(),
                started::startLoop,
                getDisk(),
                host,
                started.startShard(0),
                processRandom,
                metrics);
    }

    /** Starts a further shard in the process of {@code runtime}, on {@link #getDisk(int)}. */
    public NodeRuntime startShard(NodeRuntime runtime, int shardIndex) {
        SimulatedShard shard = Objects.requireNonNull(process).startShard(shardIndex);
        return runtime.createShardRuntime(
                shardIndex,
                shard.getLoop(),
                runtime.threads(),
                getDisk(shardIndex),
                new ShardProofs(host, shardIndex),
                shard,
                metrics.getShardMetrics(shardIndex));
    }

    /** Adds empty disks until there are {@code shardCount}. */
    public void addDisks(int shardCount) {
        while (disks.size() < shardCount) {
            disks.add(new SimulatedDisk(random.nextLong()));
        }
    }

    /** Exchanges the disks of two shards for the next process. */
    public void swapDisks(int firstIndex, int secondIndex) {
        Collections.swap(disks, firstIndex, secondIndex);
    }

    /** Ends the process, if any. The page cache and the proof files survive, connections close and new ones are refused. */
    public void kill() {
        disks.forEach(SimulatedDisk::closeAllFiles);
        stopProcess();
    }

    /** Like {@link #kill}, but no exit is reported. */
    public void killWithWatchdog() {
        if (process != null) {
            process.getExitRecipientIds().clear();
        }
        kill();
    }

    /** Cuts the power. The proof files are lost, unsynced writes may be, and peers get no response until the next {@link #start}. */
    public void losePower() {
        powered = false;
        disks.forEach(SimulatedDisk::losePower);
        host.proofFiles().clear();
        stopProcess();
    }

    /** Like {@link #kill}, but the proof files are lost. */
    public void reboot() {
        host.proofFiles().clear();
        kill();
    }

    /** Ends the process, and attaches the disk to the other of two hosts. Each host keeps its proof files. */
    public void moveToOtherHost() {
        Host previousHost = host;
        host = otherHost;
        otherHost = previousHost;
        kill();
    }

    /** Suspends all threads. Clocks keep running and connections stay open. */
    public void pause() {
        if (process != null && !isPaused()) {
            pauseStartMs = simulation.getNowMs();
            process.setPaused(true);
        }
    }

    public void resume() {
        if (process != null) {
            process.setPaused(false);
        }
    }

    /** Suspends the threads whose names start with {@code threadNamePrefix}, as a slow disk would. */
    public void stallLoops(String threadNamePrefix, long durationMs) {
        if (process != null) {
            process.stallLoops(
                    name -> name.startsWith(threadNamePrefix), simulation.getNowNanos() + durationMs * 1_000_000);
        }
    }

    /** Like {@link #stallLoops}, for one thread whose name can begin those of others. */
    public void stallLoop(String threadName, long durationMs) {
        Objects.requireNonNull(process)
                .stallLoops(threadName::equals, simulation.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(durationMs));
    }

    /** Sets the upper bound of the random delay before each task of a thread other than the state thread. */
    public void setMaxThreadDelayNanos(long delayNanos) {
        maxThreadDelayNanos = delayNanos;
    }

    /** Sets a delay that is added to the random one of {@link #setMaxThreadDelayNanos}. */
    public void setFixedThreadDelayNanos(long delayNanos) {
        fixedThreadDelayNanos = delayNanos;
    }

    /** Refuses connections to any other endpoint. By default connections are routed by node ID alone. */
    public void setEndpoint(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    /** Runs {@code listener} whenever a process stops, for any reason. */
    public void setStopListener(Runnable listener) {
        stopListener = listener;
    }

    /** An exception that matches {@code condition} ends the process, instead of failing the simulation. */
    public void expectExit(Predicate<RuntimeException> condition) {
        expectedExit = expectedExit.or(condition);
    }

    /** Lets the node continue after an exception that it contains, as a real one does. Otherwise that fails the simulation. */
    public void expectContainedFailures() {
        containedFailureExpected = true;
    }

    boolean isContainedFailureExpected() {
        return containedFailureExpected;
    }

    boolean isExpectedExit(RuntimeException failure) {
        return expectedExit.test(failure);
    }

    /** Makes later connections negotiate at most {@code version}, as an earlier release does. */
    public void setMaxProtocolVersion(int version) {
        maxProtocolVersion = version;
    }

    public void shiftWallClock(long deltaMs) {
        wallClockOffsetMs += deltaMs;
    }

    public long getWallClockMs() {
        return WALL_CLOCK_ORIGIN_MS + simulation.getNowMs() + wallClockOffsetMs;
    }

    /** Returns whether a process exists, paused or not. */
    public boolean isRunning() {
        return process != null;
    }

    public boolean isPaused() {
        return process != null && !process.isRunnable();
    }

    /** Returns for how long the process has been paused, or 0 if it is not. */
    public long getPauseDurationMs() {
        return isPaused() ? simulation.getNowMs() - pauseStartMs : 0;
    }

    public int getNodeId() {
        return nodeId;
    }

    /** Returns the disk of a controller or of shard 0. */
    public SimulatedDisk getDisk() {
        return getDisk(0);
    }

    public SimulatedDisk getDisk(int shardIndex) {
        return disks.get(shardIndex);
    }

    public int getShardCount() {
        return disks.size();
    }

    public List<SimulatedDisk> listDisks() {
        return List.copyOf(disks);
    }

    /** Returns the metrics, whose counters accumulate over restarts. */
    public InMemoryMetrics getMetrics() {
        return metrics;
    }

    int getMaxProtocolVersion() {
        return maxProtocolVersion;
    }

    public boolean isPowered() {
        return powered;
    }

    @Nullable
    SimulatedProcess findProcess() {
        return process;
    }

    @Nullable
    SimulatedProcess findProcessAt(Endpoint target) {
        return endpoint == null || endpoint.equals(target) ? process : null;
    }

    long drawThreadDelayNanos() {
        return fixedThreadDelayNanos + random.nextLong(maxThreadDelayNanos + 1);
    }

    /** A state thread runs many tasks in a row, so only few of them wait for it to be scheduled. */
    long drawShardDelayNanos() {
        return random.nextInt(SHARD_TASKS_PER_DELAY) == 0 ? drawThreadDelayNanos() : 0;
    }

    void handleInjectedCrash() {
        if (random.nextInt(4) == 0) {
            kill();
        } else {
            losePower();
        }
    }

    void handleIoFailure() {
        kill();
    }

    private void stopProcess() {
        SimulatedProcess stopped = process;
        if (stopped != null) {
            process = null;
            stopped.stop();
            simulation.getNetwork().handleProcessStop(stopped, powered);
            stopListener.run();
        }
    }

    private record ShardProofs(Host host, int shardIndex) implements ProofDirectory {
        @Override
        public ProofFile openFile(String storeName) {
            return host.openFile(shardIndex + "/" + storeName);
        }

        @Override
        public String getHostId() {
            return host.getHostId();
        }
    }

    private record Host(String hostId, Map<String, ProofFile> proofFiles) implements ProofDirectory {
        @Override
        public ProofFile openFile(String storeName) {
            return proofFiles.computeIfAbsent(storeName, _ -> new SimulatedProofFile());
        }

        @Override
        public String getHostId() {
            return hostId;
        }
    }
}
