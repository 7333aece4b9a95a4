package io.epochlog.server;

import io.epochlog.runtime.OperatorException;
import io.epochlog.server.config.Catalog;
import io.epochlog.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One controller and three brokers in this process. A failure of one ends it, and its end deletes their data. */
public final class EmbeddedCluster {
    public static final int BROKER_COUNT = 3;

    /** A peer port and a metrics port for each node. */
    public static final int INTERNAL_PORT_COUNT = 2 * (BROKER_COUNT + 1);

    private static final int CONTROLLER_ID = 1000;
    private static final long START_TIMEOUT_MS = 60_000;

    /** The nodes share one process and a small memory, and an application's tests wait for each of their requests. */
    private static final Map<String, String> DEFAULT_SETTINGS = Map.ofEntries(
            Map.entry("log.level", "warn"),
            Map.entry("watchdog.enable", "false"),
            Map.entry("network.threads", "0"),
            Map.entry("storage.cache.bytes", String.valueOf(24 << 20)),
            Map.entry("storage.checkpoint.interval.bytes", String.valueOf(8 << 20)),
            Map.entry("storage.disk.reserve.bytes", String.valueOf(64 << 20)),
            Map.entry("storage.writer.threads", "1"),
            Map.entry("storage.reader.threads", "1"),
            Map.entry("produce.max.pending.bytes", String.valueOf(8 << 20)),
            Map.entry("group.offsets.partitions", "3"),
            Map.entry("group.offsets.max.bytes", String.valueOf(16 << 20)),
            Map.entry("group.members.max.bytes", String.valueOf(16 << 20)),
            Map.entry("group.initial.rebalance.delay.ms", "0"));

    private final Path directory;

    /** The garbage collector would otherwise be free to release the directory locks. */
    private final List<NodeAssembly> nodes = new ArrayList<>();

    /** Its input stays open until this process ends, however that happens. Only then can no node write. */
    private final Process cleaner;

    public EmbeddedCluster() throws IOException {
        directory = Files.createTempDirectory("epochlog-dev-");
        // Deletion evidence: the directory has a new name. setsid keeps the terminal's signals from the child.
        cleaner = new ProcessBuilder("setsid", "sh", "-c", "read -r line; rm -r -- \"$0\"", directory.toString())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /**
     * Returns once the nodes run and the cluster exists. Brokers listen from {@code firstKafkaPort} on.
     *
     * @param settings node settings that replace the defaults
     */
    public void startNodes(int firstKafkaPort, int firstInternalPort, Map<String, String> settings)
            throws InterruptedException {
        ServerMain.prepareJvm();
        List<NodeConfig> configs = new ArrayList<>();
        for (int index = 0; index <= BROKER_COUNT; index++) {
            boolean isBroker = index < BROKER_COUNT;
            int nodeId = isBroker ? index : CONTROLLER_ID;
            Map<String, String> entries = new HashMap<>();
            entries.put("node.id", String.valueOf(nodeId));
            entries.put("node.role", isBroker ? "broker" : "controller");
            entries.put("data.directory", "node-" + nodeId);
            entries.put("controllers", CONTROLLER_ID + "@127.0.0.1:" + (firstInternalPort + 2 * BROKER_COUNT));
            entries.put("kafka.port", String.valueOf(firstKafkaPort + index % BROKER_COUNT));
            entries.put("peer.port", String.valueOf(firstInternalPort + 2 * index));
            entries.put("metrics.port", String.valueOf(firstInternalPort + 2 * index + 1));
            settings.forEach((key, value) -> {
                if (entries.putIfAbsent(key, value) != null) {
                    throw new OperatorException(
                            "setting " + key + " is derived from the cluster layout and cannot be set");
                }
            });
            DEFAULT_SETTINGS.forEach(entries::putIfAbsent);
            configs.add(new NodeConfig(entries, directory));
        }
        NodeConfig controller = configs.getLast();
        ServerMain.configureLogging(controller);
        List<Thread> starts = new ArrayList<>();
        for (NodeConfig config : configs.reversed()) {
            NodeAssembly node = new NodeAssembly(config, ServerMain::haltProcess);
            nodes.add(node);
            starts.add(Thread.ofPlatform().name("start-" + config.getNodeId()).start(node::startNode));
        }
        PeerCommands.initializeCluster(controller, controller.getValue(Catalog.CONTROLLERS), START_TIMEOUT_MS);
        for (Thread start : starts) {
            start.join();
        }
        if (!cleaner.isAlive()) {
            throw new OperatorException("the process that deletes directory=" + directory + " has ended early");
        }
    }
}
