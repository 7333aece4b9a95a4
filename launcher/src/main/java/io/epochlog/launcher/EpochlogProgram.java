package io.epochlog.launcher;

import java.util.ArrayList;
import java.util.List;

/** Runs epochlog nodes from this JVM's class path. */
public final class EpochlogProgram implements NodeProgram {
    private static final String MAIN_CLASS = "io.epochlog.server.ServerMain";

    @Override
    public List<String> prepareNode(ClusterDirectory directory, ClusterSpec spec, NodeSpec node) {
        List<String> arguments = new ArrayList<>();
        arguments.add("@"
                + Installation.getHomeDirectory()
                        .resolve("config/" + node.role().getName() + ".jvm-options"));
        arguments.addAll(spec.jvmOptions());
        arguments.addAll(List.of(
                "-cp",
                Installation.getClassPath(),
                MAIN_CLASS,
                directory.getConfigFile(node.id()).toString()));
        return arguments;
    }

    @Override
    public boolean hasMetricsPort() {
        return true;
    }
}
