package io.epochlog.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A cluster on free ports in a new directory. Closing it, or the exit of this JVM, kills its nodes and deletes the
 * directory. Thread-safe.
 */
public final class TemporaryCluster implements AutoCloseable {
    private final LocalCluster cluster;
    private final PortRange ports;
    private final Thread shutdownHook = new Thread(this::deleteCluster, "temporary-cluster-cleanup");
    private boolean isDeleted;

    private TemporaryCluster(Path directory, PortRange ports, NodeProgram program) {
        this.cluster = new LocalCluster(directory, ProcessLifetime.ATTACHED, program);
        this.ports = ports;
    }

    /** Starts {@code spec} in a new child of {@code parentDirectory}. The base port of {@code spec} is ignored.
     * Ports are also reserved for one added broker and two added controllers.
     */
    public static TemporaryCluster start(Path parentDirectory, ClusterSpec spec) {
        return start(parentDirectory, spec, new EpochlogProgram());
    }

    public static TemporaryCluster start(Path parentDirectory, ClusterSpec spec, NodeProgram program) {
        spec.validateLayout();
        Path directory;
        try {
            directory =
                    Files.createTempDirectory(Files.createDirectories(parentDirectory.toAbsolutePath()), "epochlog-");
        } catch (IOException e) {
            throw new LauncherException("cannot create a directory in " + parentDirectory, e);
        }
        TemporaryCluster temporary = new TemporaryCluster(
                directory,
                PortRange.reservePorts(
                        spec.withAddedBroker().withControllerCount(5).countPorts()),
                program);
        Runtime.getRuntime().addShutdownHook(temporary.shutdownHook);
        try {
            temporary.cluster.startCluster(spec.withBasePort(temporary.ports.getBasePort()));
        } catch (RuntimeException e) {
            temporary.close();
            throw e;
        }
        return temporary;
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    @Override
    public void close() {
        deleteCluster();
        if (!JvmShutdown.isInProgress()) {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
    }

    /** Deletion evidence: {@link #start} created the directory under a new name, so it holds nothing else. */
    private synchronized void deleteCluster() {
        if (isDeleted) {
            return;
        }
        isDeleted = true;
        try (ports) {
            cluster.deleteCluster();
        }
    }
}
