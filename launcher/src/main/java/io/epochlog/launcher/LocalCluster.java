package io.epochlog.launcher;

import io.epochlog.launcher.ManifestFile.Manifest;
import io.epochlog.runtime.OperatorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;

/**
 * Controls the node processes of one cluster directory. All state is in cluster.json, so any thread of any process
 * can operate on a cluster. Methods throw {@link LauncherException} on failure.
 */
public final class LocalCluster {
    private static final int ADMIN_TIMEOUT_MS = 10_000;

    private final ClusterDirectory directory;
    private final ManifestFile manifestFile;
    private final ProcessLifetime lifetime;
    private final NodeProgram program;

    /** {@code lifetime} applies to the nodes that this instance starts. */
    public LocalCluster(Path directory, ProcessLifetime lifetime) {
        this(directory, lifetime, new EpochlogProgram());
    }

    LocalCluster(Path directory, ProcessLifetime lifetime, NodeProgram program) {
        this.program = program;
        this.directory = new ClusterDirectory(directory);
        this.manifestFile = new ManifestFile(this.directory);
        this.lifetime = lifetime;
    }

    /** Opens an existing cluster. Nodes started through the result outlive this JVM. */
    public static LocalCluster open(Path directory) {
        LocalCluster cluster = new LocalCluster(directory, ProcessLifetime.DETACHED);
        List<NodeSpec> nodes = cluster.getSpec().listNodes();
        cluster.manifestFile.runLocked(() -> {
            for (NodeSpec node : nodes) {
                NodeConfigFile.relocateDataDirectory(cluster.directory, node);
            }
            return nodes;
        });
        return cluster;
    }

    public ClusterDirectory getDirectory() {
        return directory;
    }

    /** Returns the stored layout, or nothing if the directory holds no cluster yet. */
    public Optional<ClusterSpec> findSpec() {
        return manifestFile.findManifest().map(Manifest::spec);
    }

    public ClusterSpec getSpec() {
        return manifestFile.readManifest().spec();
    }

    public String getBootstrapServers() {
        return getSpec().formatBootstrapServers();
    }

    public List<NodeSpec> getBrokers() {
        return getSpec().listNodes(NodeRole.BROKER);
    }

    public List<NodeSpec> getControllers() {
        return getSpec().listNodes(NodeRole.CONTROLLER);
    }

    public NodeSpec getNode(int nodeId) {
        ClusterSpec spec = getSpec();
        return spec.listNodes().stream()
                .filter(node -> node.id() == nodeId)
                .findFirst()
                .orElseThrow(() ->
                        new LauncherException("node-id=%d is not in %s; brokers are 0..%d and controllers are %d..%d"
                                .formatted(
                                        nodeId,
                                        directory.getManifestFile(),
                                        spec.brokerCount() - 1,
                                        ClusterSpec.FIRST_CONTROLLER_ID,
                                        ClusterSpec.FIRST_CONTROLLER_ID + spec.controllerCount() - 1)));
    }

    /** Returns the pid of a node, or nothing if it is not running. */
    public OptionalLong getPid(int nodeId) {
        return findProcess(nodeId).stream().mapToLong(NodeProcess::pid).findFirst();
    }

    public List<Integer> listRunningNodeIds() {
        return List.copyOf(findRunningProcesses(manifestFile.readManifest()).keySet());
    }

    /** Returns an admin client that the caller closes. */
    public Admin createAdmin() {
        Map<String, Object> settings = new TreeMap<>(getClientSettings());
        settings.put("bootstrap.servers", getBootstrapServers());
        settings.put("request.timeout.ms", ADMIN_TIMEOUT_MS / 2);
        settings.put("default.api.timeout.ms", ADMIN_TIMEOUT_MS);
        return Admin.create(settings);
    }

    public ClusterSecurity getSecurity() {
        return new ClusterSecurity(directory);
    }

    /** Returns the security settings with which a Java client connects as the super user; none if the cluster is not secure. */
    public Map<String, String> getClientSettings() {
        return ClusterSecurity.isSecure(getSpec()) ? getSecurity().createClientSettings() : Map.of();
    }

    /**
     * Creates or restarts the cluster, and returns once every node is ready and every partition accepts writes. Nodes
     * that are already running are kept. If a node fails to start, the nodes started here are killed and the previous
     * settings are restored. If only partitions are unavailable, the nodes keep running so that they can be repaired.
     */
    public void startCluster(ClusterSpec spec) {
        spec.validateLayout();
        try {
            Files.createDirectories(directory.root());
        } catch (IOException e) {
            throw new LauncherException("cannot create " + directory.root(), e);
        }
        ClusterSpec previousSpec = manifestFile.runLocked(() -> replaceSpec(spec));
        try {
            List<NodeSpec> controllersFirst = spec.listNodes().reversed();
            List<StartingNode> started = spawnStoppedNodes(controllersFirst);
            if (Files.exists(directory.getUninitializedMarkerFile())) {
                initializeCluster(spec, started);
            }
            waitForNodes(started, "ready", StartingNode::isReady);
        } catch (LauncherException e) {
            if (listRunningNodeIds().isEmpty()) {
                manifestFile.runLocked(() -> replaceSpec(previousSpec));
            }
            throw e;
        }
        waitForHealth("does not accept writes", ClusterHealth::acceptsWrites);
    }

    /** Restarts the nodes that are not running, with the stored layout. */
    public void startCluster() {
        startCluster(getSpec());
    }

    /** Waits until all brokers are live and every replica is in sync. */
    public void waitUntilHealthy() {
        waitForHealth("is not healthy", health -> health.status() == ClusterHealth.Status.HEALTHY);
    }

    /** Stops the brokers, then the controllers. Returns the number of nodes that were running. */
    public int stopCluster() {
        int runningCount = listRunningNodeIds().size();
        stopProcesses(findProcesses(getBrokers()));
        stopProcesses(findProcesses(getControllers()));
        return runningCount;
    }

    /** Sends SIGKILL to every node and waits for their exit. */
    public void killCluster() {
        killProcesses(findProcesses(getSpec().listNodes()));
    }

    /** Kills every node and deletes the cluster directory. The lock keeps other threads from starting a node. */
    void deleteCluster() {
        manifestFile.runLocked(() -> {
            List<NodeProcess> processes =
                    findSpec().map(spec -> findProcesses(spec.listNodes())).orElse(List.of());
            NodeProcess.killAll(processes);
            ExternalCommand.runChecked("rm", "-rf", directory.root().toString());
            return processes;
        });
    }

    /** Starts a stopped node, also on an empty or missing data directory, and returns once it listens. */
    public void startNode(int nodeId) {
        NodeSpec node = getNode(nodeId);
        List<StartingNode> started = spawnStoppedNodes(List.of(node));
        if (started.isEmpty()) {
            throw new LauncherException("%s is already running with pid %d"
                    .formatted(node, getPid(nodeId).orElse(-1)));
        }
        waitForNodes(started, "listening", StartingNode::isListening);
    }

    /** Adds a broker with the next ID and starts it. {@code cpuList} is needed exactly if the brokers are pinned. */
    public NodeSpec addBroker(@Nullable String cpuList) {
        NodeSpec node = manifestFile.runLocked(() -> {
            Manifest manifest = manifestFile.readManifest();
            List<String> cpuLists = Stream.concat(manifest.spec().brokerCpus().stream(), Stream.ofNullable(cpuList))
                    .toList();
            ClusterSpec spec = manifest.spec().withAddedBroker().withBrokerCpus(cpuLists);
            spec.validateLayout();
            NodeSpec added = spec.listNodes(NodeRole.BROKER).getLast();
            requireCertificate(spec, added);
            NodeConfigFile.writeConfig(directory, spec, added);
            manifestFile.writeManifest(new Manifest(spec, manifest.processes()));
            return added;
        });
        waitForNodes(spawnStoppedNodes(List.of(node)), "ready", StartingNode::isReady);
        return node;
    }

    /**
     * Extends the layout to five controllers, unless that was done before, and returns once the added two listen.
     * They join the quorum when the active controller is asked to add them.
     */
    public void addControllers() {
        List<NodeSpec> addedNodes = manifestFile.runLocked(() -> {
            Manifest manifest = manifestFile.readManifest();
            ClusterSpec spec = manifest.spec().withAddedControllers();
            spec.validateLayout();
            List<NodeSpec> nodes = spec.listAddedControllers();
            requireCertificate(spec, nodes.getLast());
            for (NodeSpec node : spec.listNodes()) {
                NodeConfigFile.writeConfig(directory, spec, node);
            }
            manifestFile.writeManifest(new Manifest(spec, manifest.processes()));
            return nodes;
        });
        waitForNodes(spawnStoppedNodes(addedNodes), "listening", StartingNode::isListening);
    }

    /** Sends SIGTERM, and SIGKILL if the node has not exited after 30 s. */
    public void stopNode(int nodeId) {
        stopProcesses(findProcess(nodeId).stream().toList());
    }

    /** Sends SIGKILL and waits for the exit. Does nothing if the node is not running. */
    public void killNode(int nodeId) {
        killProcesses(findProcess(nodeId).stream().toList());
    }

    /** Kills the node if it is running, then starts it. */
    public void restartNode(int nodeId) {
        killNode(nodeId);
        startNode(nodeId);
    }

    /** Sends SIGSTOP and waits until the process is stopped. */
    public void pauseNode(int nodeId) {
        getRunningProcess(nodeId).pauseProcess();
    }

    public boolean isPaused(int nodeId) {
        return findProcess(nodeId).filter(NodeProcess::isPaused).isPresent();
    }

    public void resumeNode(int nodeId) {
        getRunningProcess(nodeId).sendSignal("CONT");
    }

    /** Kills the node and empties its data directory. */
    public void wipeDisk(int nodeId) {
        killNode(nodeId);
        ExternalCommand.runChecked("find", directory.getDataDirectory(nodeId) + "/", "-mindepth", "1", "-delete");
    }

    /** Copies the data directory for {@link #rollbackDisk}. A running node is paused for the duration of the copy. */
    public void snapshotDisk(int nodeId) {
        Path snapshot = directory.getSnapshotDirectory(getNode(nodeId).id());
        ExternalCommand.runChecked("rm", "-rf", snapshot.toString());
        ExternalCommand.runChecked("mkdir", "-p", snapshot.toString());
        boolean mustPause =
                findProcess(nodeId).filter(process -> !process.isPaused()).isPresent();
        if (mustPause) {
            pauseNode(nodeId);
        }
        try {
            copyDirectoryContent(directory.getDataDirectory(nodeId), snapshot);
        } finally {
            if (mustPause) {
                resumeNode(nodeId);
            }
        }
    }

    /** Kills the node and replaces the content of its data directory with the last {@link #snapshotDisk}. */
    public void rollbackDisk(int nodeId) {
        Path snapshot = directory.getSnapshotDirectory(nodeId);
        if (!Files.isDirectory(snapshot)) {
            throw new LauncherException("%s has no disk snapshot in %s".formatted(getNode(nodeId), snapshot));
        }
        wipeDisk(nodeId);
        copyDirectoryContent(snapshot, directory.getDataDirectory(nodeId));
    }

    /** Clears the pids of exited nodes in cluster.json. */
    public void refreshManifest() {
        manifestFile.runLocked(() -> {
            Manifest manifest = manifestFile.readManifest();
            if (!findRunningProcesses(manifest).equals(manifest.processes())) {
                manifestFile.writeManifest(manifest);
            }
            return manifest;
        });
    }

    /** Kills all of {@code started} on a failure. */
    private void initializeCluster(ClusterSpec spec, List<StartingNode> started) {
        waitForNodes(started, "listening", StartingNode::isListening);
        try {
            program.initializeCluster(directory, spec, getStartTimeout());
            Files.deleteIfExists(directory.getUninitializedMarkerFile());
        } catch (IOException | InterruptedException | OperatorException e) {
            killProcesses(started.stream().map(StartingNode::process).toList());
            throw new LauncherException("cannot initialize the cluster in " + directory.root(), e);
        }
    }

    /** Stores {@code spec} and returns the layout to restore if the start fails. Requires the manifest lock. */
    private ClusterSpec replaceSpec(ClusterSpec spec) throws IOException {
        Manifest previous = manifestFile
                .findManifest()
                .orElseGet(() -> new Manifest(
                        ClusterSpec.DEFAULTS
                                .withBrokerCount(spec.brokerCount())
                                .withControllerCount(spec.controllerCount()),
                        Map.of()));
        ClusterSpec stored = previous.spec();
        if (stored.brokerCount() != spec.brokerCount() || stored.controllerCount() != spec.controllerCount()) {
            throw new LauncherException(
                    "%s holds a cluster with brokers=%d and controllers=%d, not brokers=%d and controllers=%d"
                            .formatted(
                                    directory.root(),
                                    stored.brokerCount(),
                                    stored.controllerCount(),
                                    spec.brokerCount(),
                                    spec.controllerCount()));
        }
        Map<Integer, NodeProcess> running = findRunningProcesses(previous);
        if (!running.isEmpty() && !stored.equals(spec)) {
            throw new LauncherException(
                    "the cluster in %s is running; stop it before changing its options".formatted(directory.root()));
        }
        if (ClusterSecurity.isSecure(spec)) {
            getSecurity().writeFiles(spec);
        }
        for (NodeSpec node : spec.listNodes()) {
            NodeConfigFile.writeConfig(directory, spec, node);
        }
        if (!Files.exists(directory.getManifestFile())) {
            Files.writeString(directory.getUninitializedMarkerFile(), "");
        }
        manifestFile.writeManifest(new Manifest(spec, running));
        return stored;
    }

    private List<StartingNode> spawnStoppedNodes(List<NodeSpec> nodes) {
        return manifestFile.runLocked(() -> {
            Manifest manifest = manifestFile.readManifest();
            Map<Integer, NodeProcess> processes = findRunningProcesses(manifest);
            List<StartingNode> started = new ArrayList<>();
            try {
                for (NodeSpec node : nodes) {
                    if (!processes.containsKey(node.id())) {
                        started.add(NodeSpawner.spawnNode(directory, manifest.spec(), node, lifetime, program));
                        processes.put(node.id(), started.getLast().process());
                    }
                }
                manifestFile.writeManifest(new Manifest(manifest.spec(), processes));
            } catch (IOException | RuntimeException e) {
                NodeProcess.killAll(started.stream().map(StartingNode::process).toList());
                throw e;
            }
            return started;
        });
    }

    private void requireCertificate(ClusterSpec spec, NodeSpec node) {
        Path certificateFile = getSecurity().getNodeCertificateFile(node.id());
        if (ClusterSecurity.isSecure(spec) && !Files.exists(certificateFile)) {
            throw new LauncherException(certificateFile
                    + " does not exist, and the key of the cluster's certificate authority is not stored");
        }
    }

    /** Kills all of {@code nodes} if one exits or does not reach the state in time. */
    private void waitForNodes(List<StartingNode> nodes, String stateName, Predicate<StartingNode> hasReachedState) {
        List<StartingNode> pending = new ArrayList<>(nodes);
        Duration timeout = getStartTimeout();
        try {
            boolean isComplete = Polling.waitUntil(timeout, () -> {
                for (StartingNode node : nodes) {
                    if (!node.process().isRunning()) {
                        throw node.createFailure("exited during its start");
                    }
                }
                while (!pending.isEmpty() && hasReachedState.test(pending.getFirst())) {
                    pending.removeFirst();
                }
                return pending.isEmpty();
            });
            if (!isComplete) {
                throw pending.getFirst()
                        .createFailure("is not %s after %d s".formatted(stateName, timeout.toSeconds()));
            }
        } catch (LauncherException e) {
            killProcesses(nodes.stream().map(StartingNode::process).toList());
            throw e;
        }
    }

    private void waitForHealth(String problem, Predicate<ClusterHealth> isExpected) {
        int brokerCount = getSpec().brokerCount();
        Duration timeout = getStartTimeout();
        Predicate<ClusterHealth> isComplete =
                isExpected.and(health -> health.liveBrokers().size() >= brokerCount);
        try (Admin admin = createAdmin()) {
            ClusterHealth health = ClusterHealth.pollHealth(admin, timeout, isComplete);
            if (!isComplete.test(health)) {
                throw new LauncherException("the cluster in %s %s after %d s; %s"
                        .formatted(directory.root(), problem, timeout.toSeconds(), health.formatSummary()));
            }
        }
    }

    /** All JVMs of a cluster start at the same time and share this machine's cores. */
    private Duration getStartTimeout() {
        return Duration.ofSeconds(
                120 + 10L * getSpec().listNodes().size() / Runtime.getRuntime().availableProcessors());
    }

    private void stopProcesses(List<NodeProcess> processes) {
        NodeProcess.stopAll(processes);
        refreshManifest();
    }

    private void killProcesses(List<NodeProcess> processes) {
        NodeProcess.killAll(processes);
        refreshManifest();
    }

    private Optional<NodeProcess> findProcess(int nodeId) {
        return findProcesses(List.of(getNode(nodeId))).stream().findFirst();
    }

    private NodeProcess getRunningProcess(int nodeId) {
        return findProcess(nodeId).orElseThrow(() -> new LauncherException(getNode(nodeId) + " is not running"));
    }

    private List<NodeProcess> findProcesses(List<NodeSpec> nodes) {
        Map<Integer, NodeProcess> processes = manifestFile.readManifest().processes();
        return nodes.stream()
                .flatMap(node -> Stream.ofNullable(processes.get(node.id())))
                .filter(NodeProcess::isRunning)
                .toList();
    }

    private static Map<Integer, NodeProcess> findRunningProcesses(Manifest manifest) {
        Map<Integer, NodeProcess> running = new TreeMap<>(manifest.processes());
        running.values().removeIf(process -> !process.isRunning());
        return running;
    }

    private static void copyDirectoryContent(Path source, Path target) {
        ExternalCommand.runChecked("cp", "--archive", "--reflink=auto", source + "/.", target.toString());
    }
}
