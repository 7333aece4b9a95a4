package io.epochlog.simulator;

import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.List;

/** The faults that hit whole files of one node. */
record FileFaults(SimulatedCluster cluster, SimulatedNode node) {
    /** Deletes a WAL file, a copy of the manifest, or a directory under a running broker. */
    void deleteRandomPath() {
        if (cluster.findBroker(node.getNodeId()) == null) {
            return;
        }
        SimulatedDisk disk = node.getDisk();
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
        node.getDisk().getReadFaults().addUnreadableRange(pickPath("EIO on", paths), 0, Integer.MAX_VALUE);
    }

    /** Restarts a broker without either copy of its manifest. */
    void deleteManifest() {
        node.kill();
        node.getDisk().listFiles("manifest.").forEach(node.getDisk()::deleteTree);
    }

    private String pickPath(String action, List<String> paths) {
        String path = paths.get(cluster.getSimulation().getRandom().nextInt(paths.size()));
        cluster.getTimeline().recordEvent(null, action + " path=" + path + " of node=" + node.getNodeId());
        return path;
    }
}
