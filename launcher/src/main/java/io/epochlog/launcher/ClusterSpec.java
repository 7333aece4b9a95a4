package io.epochlog.launcher;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The layout of a local cluster. Brokers have the IDs 0 to {@code brokerCount - 1}, controllers start at
 * {@link #FIRST_CONTROLLER_ID}. Ports are contiguous from {@code basePort}: the brokers' Kafka ports, their peer
 * ports, their metrics ports, then a peer port and a metrics port for each controller, then
 * three ports for each broker and two for each controller that was added later, in the order of their addition.
 *
 * @param addedBrokerCount how many of {@code brokerCount} were added after the first start
 * @param brokerCountAtGrowth {@code brokerCount} when the last two controllers were added, or 0 if none were
 * @param brokerCpus one taskset CPU list for each broker, or none
 * @param settings configuration keys of every node
 * @param jvmOptions options that follow those of the role's jvm-options file
 */
public record ClusterSpec(
        int brokerCount,
        int addedBrokerCount,
        int controllerCount,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int brokerCountAtGrowth,
        int basePort,
        List<String> brokerCpus,
        Map<String, String> settings,
        List<String> jvmOptions,
        Map<Integer, NodeOverrides> nodeOverrides) {
    public static final int FIRST_CONTROLLER_ID = 1000;
    public static final ClusterSpec DEFAULTS =
            new ClusterSpec(3, 0, 3, 0, 9092, List.of(), Map.of(), List.of(), Map.of());

    private static final int MIN_BROKER_COUNT = 3;
    private static final int CONTROLLER_COUNT_BEFORE_GROWTH = 3;
    private static final int MAX_CONTROLLER_COUNT = 5;
    private static final int MAX_PORT = 65_535;
    private static final Pattern CPU_LIST = Pattern.compile("\\d+(-\\d+)?(,\\d+(-\\d+)?)*");

    public ClusterSpec withBrokerCount(int count) {
        return new ClusterSpec(
                count,
                addedBrokerCount,
                controllerCount,
                brokerCountAtGrowth,
                basePort,
                brokerCpus,
                settings,
                jvmOptions,
                nodeOverrides);
    }

    /** Returns the layout with one more broker. All other nodes keep their ports. */
    public ClusterSpec withAddedBroker() {
        return new ClusterSpec(
                brokerCount + 1,
                addedBrokerCount + 1,
                controllerCount,
                brokerCountAtGrowth,
                basePort,
                brokerCpus,
                settings,
                jvmOptions,
                nodeOverrides);
    }

    /** Returns the layout with five controllers instead of three, which may be this one. All other nodes keep their ports. */
    public ClusterSpec withAddedControllers() {
        if (brokerCountAtGrowth > 0) {
            return this;
        }
        if (controllerCount != CONTROLLER_COUNT_BEFORE_GROWTH) {
            throw new LauncherException("only a quorum of 3 controllers can grow, but controllers=" + controllerCount);
        }
        return new ClusterSpec(
                brokerCount,
                addedBrokerCount,
                MAX_CONTROLLER_COUNT,
                brokerCount,
                basePort,
                brokerCpus,
                settings,
                jvmOptions,
                nodeOverrides);
    }

    public ClusterSpec withControllerCount(int count) {
        return new ClusterSpec(
                brokerCount,
                addedBrokerCount,
                count,
                brokerCountAtGrowth,
                basePort,
                brokerCpus,
                settings,
                jvmOptions,
                nodeOverrides);
    }

    public ClusterSpec withBasePort(int port) {
        return new ClusterSpec(
                brokerCount,
                addedBrokerCount,
                controllerCount,
                brokerCountAtGrowth,
                port,
                brokerCpus,
                settings,
                jvmOptions,
                nodeOverrides);
    }

    public ClusterSpec withBrokerCpus(List<String> cpuLists) {
        return new ClusterSpec(
                brokerCount,
                addedBrokerCount,
                controllerCount,
                brokerCountAtGrowth,
                basePort,
                cpuLists,
                settings,
                jvmOptions,
                nodeOverrides);
    }

    /** Adds to the existing settings; a repeated key takes the new value. */
    public ClusterSpec withSettings(Map<String, String> additions) {
        Map<String, String> merged = new TreeMap<>(settings);
        merged.putAll(additions);
        return new ClusterSpec(
                brokerCount,
                addedBrokerCount,
                controllerCount,
                brokerCountAtGrowth,
                basePort,
                brokerCpus,
                merged,
                jvmOptions,
                nodeOverrides);
    }

    public ClusterSpec withJvmOptions(List<String> options) {
        return new ClusterSpec(
                brokerCount,
                addedBrokerCount,
                controllerCount,
                brokerCountAtGrowth,
                basePort,
                brokerCpus,
                settings,
                options,
                nodeOverrides);
    }

    public ClusterSpec withNodeOverrides(int nodeId, NodeOverrides overrides) {
        Map<Integer, NodeOverrides> merged = new TreeMap<>(nodeOverrides);
        merged.put(nodeId, overrides);
        return new ClusterSpec(
                brokerCount,
                addedBrokerCount,
                controllerCount,
                brokerCountAtGrowth,
                basePort,
                brokerCpus,
                settings,
                jvmOptions,
                merged);
    }

    /** Puts broker N into rack N modulo {@code rackCount}. */
    public ClusterSpec withRacks(int rackCount) {
        if (rackCount < 1) {
            throw new LauncherException("racks=" + rackCount + " is invalid: expected at least 1");
        }
        ClusterSpec spec = this;
        for (int id = 0; id < brokerCount; id++) {
            NodeOverrides overrides = findOverrides(id);
            Map<String, String> nodeSettings = new TreeMap<>(overrides.settings());
            nodeSettings.put("rack", "rack-" + id % rackCount);
            spec = spec.withNodeOverrides(
                    id, new NodeOverrides(overrides.host(), overrides.commandPrefix(), nodeSettings));
        }
        return spec;
    }

    public int countPorts() {
        return 3 * brokerCount + 2 * controllerCount;
    }

    /** Returns the brokers, then the controllers. */
    public List<NodeSpec> listNodes() {
        List<NodeSpec> nodes = new ArrayList<>();
        int initialCount = brokerCount - addedBrokerCount;
        for (int id = 0; id < brokerCount; id++) {
            boolean isAdded = id >= initialCount;
            int earlierControllerCount = id < brokerCountAtGrowth ? CONTROLLER_COUNT_BEFORE_GROWTH : controllerCount;
            int kafkaPort = basePort + (isAdded ? 3 * id + 2 * earlierControllerCount : id);
            int portStride = isAdded ? 1 : initialCount;
            nodes.add(new NodeSpec(
                    id,
                    NodeRole.BROKER,
                    findOverrides(id).host(),
                    kafkaPort,
                    kafkaPort + portStride,
                    kafkaPort + 2 * portStride));
        }
        for (int index = 0; index < controllerCount; index++) {
            int id = FIRST_CONTROLLER_ID + index;
            boolean isAdded = brokerCountAtGrowth > 0 && index >= CONTROLLER_COUNT_BEFORE_GROWTH;
            int peerPort = basePort + 3 * (isAdded ? brokerCountAtGrowth : initialCount) + 2 * index;
            nodes.add(new NodeSpec(id, NodeRole.CONTROLLER, findOverrides(id).host(), null, peerPort, peerPort + 1));
        }
        return nodes;
    }

    public List<NodeSpec> listNodes(NodeRole role) {
        return listNodes().stream().filter(node -> node.role() == role).toList();
    }

    public List<NodeSpec> listAddedControllers() {
        return brokerCountAtGrowth == 0
                ? List.of()
                : listNodes(NodeRole.CONTROLLER).subList(CONTROLLER_COUNT_BEFORE_GROWTH, controllerCount);
    }

    public String formatBootstrapServers() {
        return listNodes(NodeRole.BROKER).stream()
                .map(NodeSpec::getKafkaAddress)
                .collect(Collectors.joining(","));
    }

    NodeOverrides findOverrides(int nodeId) {
        return nodeOverrides.getOrDefault(nodeId, NodeOverrides.NONE);
    }

    /** Throws {@link LauncherException} if no cluster can run with this layout. */
    void validateLayout() {
        if (brokerCount < MIN_BROKER_COUNT || brokerCount > FIRST_CONTROLLER_ID) {
            throw new LauncherException("brokers=%d is outside %d..%d; every partition has at least three replicas"
                    .formatted(brokerCount, MIN_BROKER_COUNT, FIRST_CONTROLLER_ID));
        }
        if (controllerCount != 1 && controllerCount != 3 && controllerCount != MAX_CONTROLLER_COUNT) {
            throw new LauncherException(
                    "controllers=%d is not supported; use 3 or 5, or 1 for development".formatted(controllerCount));
        }
        if (basePort < 1 || basePort > MAX_PORT - countPorts() + 1) {
            throw new LauncherException("base-port=%d is outside 1..%d; the cluster uses %d consecutive ports"
                    .formatted(basePort, MAX_PORT - countPorts() + 1, countPorts()));
        }
        if (!brokerCpus.isEmpty() && brokerCpus.size() != brokerCount) {
            throw new LauncherException(
                    "broker-cpus has %d CPU lists, but brokers=%d".formatted(brokerCpus.size(), brokerCount));
        }
        for (String cpuList : brokerCpus) {
            if (!CPU_LIST.matcher(cpuList).matches()) {
                throw new LauncherException(
                        "broker-cpus contains '%s', which is not a CPU list such as 0-1 or 0,2".formatted(cpuList));
            }
        }
        for (String key : settings.keySet()) {
            if (NodeConfigFile.GENERATED_KEYS.contains(key)) {
                throw new LauncherException(
                        "setting %s is derived from the cluster layout and cannot be set for all nodes".formatted(key));
            }
        }
    }
}
