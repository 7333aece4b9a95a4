package io.epochlog.launcher;

import java.io.IOException;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;

/** Generates the configuration file of a node. */
final class NodeConfigFile {
    static final Set<String> GENERATED_KEYS =
            Set.of("node.id", "node.role", "data.directory", "controllers", "kafka.port", "peer.port", "metrics.port");

    private NodeConfigFile() {}

    static void writeConfig(ClusterDirectory directory, ClusterSpec spec, NodeSpec node) throws IOException {
        Properties config = new Properties();
        config.put("node.id", Integer.toString(node.id()));
        config.put("node.role", node.role().getName());
        config.put("data.directory", directory.getDataDirectory(node.id()).toString());
        config.put(
                "controllers",
                spec.listNodes(NodeRole.CONTROLLER).stream()
                        .map(controller -> controller.id() + "@" + controller.host() + ":" + controller.peerPort())
                        .collect(Collectors.joining(",")));
        config.put("listen.host", node.host());
        config.put("advertised.host", node.host());
        if (node.kafkaPort() != null) {
            config.put("kafka.port", node.kafkaPort().toString());
        }
        config.put("peer.port", Integer.toString(node.peerPort()));
        config.put("metrics.port", Integer.toString(node.metricsPort()));
        if (ClusterSecurity.isSecure(spec)) {
            config.putAll(ClusterSecurity.createNodeSettings(node.id()));
        }
        config.putAll(spec.settings());
        config.putAll(spec.findOverrides(node.id()).settings());

        Path file = directory.getConfigFile(node.id());
        Files.createDirectories(file.getParent());
        storeConfig(config, file);
    }

    /** After a cluster directory was copied or moved, a node's file still names the data directory at the old location. */
    static void relocateDataDirectory(ClusterDirectory directory, NodeSpec node) throws IOException {
        Path file = directory.getConfigFile(node.id());
        if (!Files.exists(file)) {
            return;
        }
        Properties config = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            config.load(reader);
        }
        Path ownPath = directory.getDataDirectory(node.id());
        Path configuredPath = Path.of(config.getProperty("data.directory", ""));
        if (!configuredPath.equals(ownPath)
                && configuredPath.endsWith(directory.root().relativize(ownPath))) {
            config.put("data.directory", ownPath.toString());
            storeConfig(config, file);
        }
    }

    private static void storeConfig(Properties config, Path file) throws IOException {
        try (OutputStream output = Files.newOutputStream(file)) {
            config.store(output, "Rewritten by every 'epochlog cluster start'. Use --set to change a setting.");
        }
    }
}
