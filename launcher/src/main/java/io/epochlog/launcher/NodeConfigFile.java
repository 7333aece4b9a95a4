package io.epochlog.launcher;

import java.io.IOException;
import java.io.OutputStream;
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
        try (OutputStream output = Files.newOutputStream(file)) {
            config.store(output, "Rewritten by every 'epochlog cluster start'. Use --set to change a setting.");
        }
    }
}
