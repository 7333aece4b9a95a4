package io.epochlog.launcher;

import io.epochlog.runtime.network.Endpoint;
import io.epochlog.server.PeerCommands;
import io.epochlog.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs epochlog nodes from this JVM's class path, or from another release. */
public final class EpochlogProgram implements NodeProgram {
    private static final String MAIN_CLASS = "io.epochlog.server.ServerMain";

    /** bin/epochlog sets this if bin/create-aot-cache has run for this build and JDK. */
    private static final String AOT_DIRECTORY_PROPERTY = "epochlog.aot.directory";

    private final @Nullable Path releaseDirectory;

    public EpochlogProgram() {
        this(null);
    }

    private EpochlogProgram(@Nullable Path releaseDirectory) {
        this.releaseDirectory = releaseDirectory;
    }

    /** {@code directory} is an unpacked distribution. */
    public static EpochlogProgram forRelease(Path directory) {
        if (!Files.isDirectory(directory.resolve("lib")) || !Files.isDirectory(directory.resolve("config"))) {
            throw new LauncherException(
                    directory + " is not an unpacked epochlog distribution: expected lib and config in it");
        }
        return new EpochlogProgram(directory.toAbsolutePath());
    }

    @Override
    public List<String> prepareNode(ClusterDirectory directory, ClusterSpec spec, NodeSpec node) {
        List<String> arguments = new ArrayList<>();
        arguments.add("@"
                + (releaseDirectory == null ? Installation.getHomeDirectory() : releaseDirectory)
                        .resolve("config/" + node.role().getName() + ".jvm-options"));
        String aotDirectory = System.getProperty(AOT_DIRECTORY_PROPERTY);
        if (aotDirectory != null && releaseDirectory == null) {
            arguments.add("-XX:AOTCache=" + Path.of(aotDirectory, node.role().getName() + ".aot"));
        }
        arguments.addAll(spec.jvmOptions());
        arguments.addAll(List.of(
                "-cp",
                releaseDirectory == null ? Installation.getClassPath() : releaseDirectory + "/lib/*",
                MAIN_CLASS,
                directory.getConfigFile(node.id()).toString()));
        return arguments;
    }

    @Override
    public boolean hasMetricsPort() {
        return true;
    }

    @Override
    public void initializeCluster(ClusterDirectory directory, ClusterSpec spec, Duration timeout)
            throws IOException, InterruptedException {
        if (releaseDirectory != null && isSelfInitializing(releaseDirectory)) {
            return;
        }
        NodeConfig config = NodeConfig.readConfig(directory.getConfigFile(ClusterSpec.FIRST_CONTROLLER_ID), Map.of());
        Map<Integer, Endpoint> controllers = spec.listNodes(NodeRole.CONTROLLER).stream()
                .collect(Collectors.toMap(NodeSpec::id, node -> new Endpoint(node.host(), node.peerPort())));
        PeerCommands.initializeCluster(config, controllers, timeout.toMillis());
    }

    /** Releases before 0.4.0 have no {@code cluster init}. */
    private static boolean isSelfInitializing(Path releaseDirectory) throws IOException {
        try (DirectoryStream<Path> jars =
                Files.newDirectoryStream(releaseDirectory.resolve("lib"), "*epochlog-server-0.[123].*")) {
            return jars.iterator().hasNext();
        }
    }
}
