package io.epochlog.simulator;

import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;

/** The faults that hit whole files on one disk of a node. */
record FileFaults(SimulatedCluster cluster, SimulatedNode node, SimulatedDisk disk) {
    private static final int COPY_STEP_COUNT = 3;
    private static final int MAX_COPY_STEP_MS = 600;

    /** Deletes a WAL file, a copy of the manifest, or a directory under a running broker. */
    void deleteRandomPath() {
        if (cluster.findBroker(node.getNodeId()) == null) {
            return;
        }

        List<String> paths = new ArrayList<>(List.of("logs", "manifest.1"));
        disk.listFiles("wal/").stream().filter(path -> path.endsWith(".wal")).forEach(paths::add);
        disk.listDirectory("logs").stream().limit(1).forEach(name -> paths.add("logs/" + name));
        disk.deleteTree(pickPath("deleting", paths));
    }

    /** Restarts the node with a file that it reads only at a start, and that gives EIO from now on. */
    void makeRandomFileUnreadable() {
        List<String> paths = cluster.getControllerIds().contains(node.getNodeId())
                ? List.of("raft/log", "raft/snapshot")
                : List.of("identity", "manifest.0");
        node.kill();
        disk.getReadFaults().addUnreadableRange(pickPath("EIO on", paths), 0, Integer.MAX_VALUE);
    }

    /**
     * Copies a running broker's directory in several steps, in a random order of its files or of its top-level entries. The
     * copy is abandoned if the process ends meanwhile.
     */
    void copyRunningDirectory(Consumer<SimulatedDisk.Snapshot> callback) {
        SimulatedBroker broker = cluster.findBroker(node.getNodeId());
        if (broker == null) {
            return;
        }
        RandomGenerator random = cluster.getSimulation().getRandom();
        boolean groupsByDirectory = random.nextBoolean();
        Map<String, Integer> stepsByName = new HashMap<>();
        ToIntFunction<String> stepByPath = path -> stepsByName.computeIfAbsent(
                groupsByDirectory ? path.split("/", -1)[0] : path, _ -> random.nextInt(COPY_STEP_COUNT));
        scheduleCopyStep(broker, disk.captureSnapshot(), 1, stepByPath, callback);
    }

    private void scheduleCopyStep(
            SimulatedBroker broker,
            SimulatedDisk.Snapshot backup,
            int step,
            ToIntFunction<String> stepByPath,
            Consumer<SimulatedDisk.Snapshot> callback) {
        if (step == COPY_STEP_COUNT) {
            cluster.getTimeline().recordEvent(null, "copied the files of running node=" + node.getNodeId());
            callback.accept(backup);
            return;
        }
        cluster.getSimulation().scheduleMs(cluster.getSimulation().getRandom().nextInt(MAX_COPY_STEP_MS), () -> {
            if (node.isRunning() && broker.equals(cluster.findBroker(node.getNodeId()))) {
                scheduleCopyStep(
                        broker,
                        backup.replaceFiles(disk.captureSnapshot(), path -> stepByPath.applyAsInt(path) == step),
                        step + 1,
                        stepByPath,
                        callback);
            }
        });
    }

    /** Restarts a broker without either copy of its manifest. */
    void deleteManifest() {
        node.kill();
        disk.listFiles("manifest.").forEach(disk::deleteTree);
    }

    private String pickPath(String action, List<String> paths) {
        String path = paths.get(cluster.getSimulation().getRandom().nextInt(paths.size()));
        cluster.getTimeline()
                .recordEvent(
                        null,
                        action + " path=" + path + " on disk="
                                + node.listDisks().indexOf(disk) + " of node=" + node.getNodeId());
        return path;
    }
}
