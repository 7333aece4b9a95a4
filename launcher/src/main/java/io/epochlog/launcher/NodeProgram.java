package io.epochlog.launcher;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The Java program that the nodes of a local cluster run: epochlog, or another system for comparison. */
public interface NodeProgram {
    /** Prepares the node's files before each start, and returns the arguments of {@code java}. */
    List<String> prepareNode(ClusterDirectory directory, ClusterSpec spec, NodeSpec node) throws IOException;

    /** Whether nodes report readiness on their metrics port. Otherwise a node is ready once it listens. */
    boolean hasMetricsPort();

    /** Runs once for a new directory, when all nodes listen. The default suits nodes that form a cluster by themselves. */
    default void initializeCluster(ClusterDirectory directory, ClusterSpec spec, Duration timeout)
            throws IOException, InterruptedException {}
}
