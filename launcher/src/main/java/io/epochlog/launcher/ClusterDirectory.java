package io.epochlog.launcher;

import java.nio.file.Path;

/** The file layout of a local cluster. Configuration and logs are outside the nodes' data directories. */
public record ClusterDirectory(Path root) {
    public ClusterDirectory {
        root = root.toAbsolutePath().normalize();
    }

    public Path getManifestFile() {
        return root.resolve("cluster.json");
    }

    public Path getDataDirectory(int nodeId) {
        return root.resolve("data/node-" + nodeId);
    }

    public Path getConfigFile(int nodeId) {
        return root.resolve("config/node-" + nodeId + ".properties");
    }

    public Path getLogFile(int nodeId) {
        return root.resolve("logs/node-" + nodeId + ".log");
    }

    Path getSnapshotDirectory(int nodeId) {
        return root.resolve("snapshots/node-" + nodeId);
    }

    /** Exists from the creation of the directory until its cluster is initialized, so that a failed first start can be repeated. */
    Path getUninitializedMarkerFile() {
        return root.resolve("cluster.uninitialized");
    }

    Path getLockFile() {
        return root.resolve("cluster.lock");
    }
}
