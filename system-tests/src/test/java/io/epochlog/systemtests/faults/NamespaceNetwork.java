package io.epochlog.systemtests.faults;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.ExternalCommand;
import io.epochlog.launcher.NodeOverrides;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.TestProcess;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Gives each node its own network namespace, joined to the others and to this JVM by a bridge that can drop packets.
 * Register it before the {@link ClusterFixture}. Tests are skipped without the privilege to create namespaces.
 */
final class NamespaceNetwork implements BeforeEachCallback, AfterEachCallback {
    /** The address of this JVM, which runs the clients. */
    static final int CLIENTS = -1;

    /** 198.18.0.0/15, which is reserved for tests (RFC 2544), has this many /28 subnets. */
    private static final int SUBNET_COUNT = 8192;

    private final long pid = ProcessHandle.current().pid();
    private final String bridgeNamespace = "epochlog-" + pid;
    private final String clientInterface = "epl" + pid;
    private final ClusterSpec layout;
    private final List<Integer> endpointIds = new ArrayList<>(List.of(CLIENTS));
    private final Deque<String> cleanupCommands = new ArrayDeque<>();

    NamespaceNetwork(ClusterSpec layout) {
        this.layout = layout;
        layout.listNodes().forEach(node -> endpointIds.add(node.id()));
    }

    /** The directed links from each of {@code sourceIds} to each of {@code destinationIds}. */
    record Links(List<Integer> sourceIds, List<Integer> destinationIds) {}

    ClusterSpec createSpec() {
        ClusterSpec spec = layout.withSettings(Map.of("allow.unauthenticated", "true"));
        for (NodeSpec node : layout.listNodes()) {
            spec = spec.withNodeOverrides(
                    node.id(), new NodeOverrides(getAddress(node.id()), getCommandPrefix(node.id()), Map.of()));
        }
        return spec;
    }

    /** Drops the packets in both directions between two sets of endpoints. */
    void dropBetween(List<Integer> firstIds, List<Integer> secondIds) {
        dropPackets(new Links(firstIds, secondIds), new Links(secondIds, firstIds));
    }

    /** Atomically replaces the set of links that silently drop their packets. */
    void dropPackets(Links... droppedLinks) {
        StringBuilder rules = new StringBuilder("flush chain bridge faults forward");
        for (Links links : droppedLinks) {
            rules.append("; add rule bridge faults forward ip saddr { %s } ip daddr { %s } drop"
                    .formatted(formatAddresses(links.sourceIds()), formatAddresses(links.destinationIds())));
        }
        applyRules(rules.toString());
    }

    /** Also drops {@code percent} of the packets from and to {@code nodeId}, at random. */
    void dropRandomPackets(int nodeId, int percent) {
        for (String field : List.of("saddr", "daddr")) {
            applyRules("add rule bridge faults forward ip %s %s numgen random mod 100 < %d drop"
                    .formatted(field, getAddress(nodeId), percent));
        }
    }

    /** Also drops the packets of the client connection from {@code clientPort}. */
    void dropConnection(int clientPort) {
        dropPorts(Integer.toString(clientPort));
    }

    /** Also drops the packets of each client connection, from the first that begins with a request of {@code apiKeys}. */
    void dropConnectionsAtRequests(ApiKeys... apiKeys) {
        applyRules("add set bridge faults ports { type inet_service; flags dynamic; }");
        for (ApiKeys apiKey : apiKeys) {
            // With timestamps, the TCP header has 32 bytes. The API key follows the request's size of 4 bytes.
            applyRules("add rule bridge faults forward ip saddr %s tcp doff 8 @th,288,16 %d add @ports { tcp sport }"
                    .formatted(getAddress(CLIENTS), apiKey.id));
        }
        dropPorts("@ports");
    }

    /** Limits what {@code nodeId} receives, until the end of the test. */
    void limitInboundRate(int nodeId, long bytesPerSecond) {
        ExternalCommand.runChecked("tc -n %s qdisc replace dev port%d root tbf rate %dbps burst 128kb latency 20ms"
                .formatted(bridgeNamespace, endpointIds.indexOf(nodeId), bytesPerSecond)
                .split(" ", -1));
    }

    /** Returns the words that run a command in the namespace of {@code nodeId}. */
    List<String> getCommandPrefix(int nodeId) {
        return List.of("nsenter", "--net=/run/netns/" + getNamespace(nodeId));
    }

    void restoreLinks() {
        dropPackets();
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        List.of("ip", "nft").forEach(ExternalPrograms::requireProgram);
        assumeTrue(
                new TestProcess("unshare", "--net", "true").run().exitCode() == 0,
                "creating network namespaces requires root");
        Runtime.getRuntime().addShutdownHook(new Thread(this::deleteNetwork));
        addNamespace(bridgeNamespace);
        runIp("-n " + bridgeNamespace + " link add hub up type bridge");
        applyRules("add table bridge faults; add chain bridge faults forward { type filter hook forward priority 0; }");
        connectEndpoint(CLIENTS, "", clientInterface);
        // The kernel removes the interfaces of a deleted namespace asynchronously, too late for the next test.
        cleanupCommands.push("link delete " + clientInterface);
        for (NodeSpec node : layout.listNodes()) {
            String namespace = getNamespace(node.id());
            addNamespace(namespace);
            runIp("-n " + namespace + " link set lo up");
            connectEndpoint(node.id(), "-n " + namespace + " ", "eth0");
        }
    }

    @Override
    public void afterEach(ExtensionContext context) {
        deleteNetwork();
    }

    private synchronized void deleteNetwork() {
        while (!cleanupCommands.isEmpty()) {
            runIp(cleanupCommands.pop());
        }
    }

    private void addNamespace(String namespace) {
        runIp("netns add " + namespace);
        cleanupCommands.push("netns delete " + namespace);
    }

    private void connectEndpoint(int endpointId, String namespaceOption, String interfaceName) {
        String bridgePort = "port" + endpointIds.indexOf(endpointId);
        runIp(namespaceOption + "link add " + interfaceName + " up type veth peer name " + bridgePort + " netns "
                + bridgeNamespace);
        runIp(namespaceOption + "address add " + getAddress(endpointId) + "/28 dev " + interfaceName);
        runIp("-n " + bridgeNamespace + " link set " + bridgePort + " master hub up");
    }

    private void dropPorts(String ports) {
        for (String field : List.of("sport", "dport")) {
            applyRules("add rule bridge faults forward ip %caddr %s tcp %s %s drop"
                    .formatted(field.charAt(0), getAddress(CLIENTS), field, ports));
        }
    }

    private void applyRules(String rules) {
        ExternalCommand.runChecked("nsenter", "--net=/run/netns/" + bridgeNamespace, "nft", rules);
    }

    private String getNamespace(int nodeId) {
        return bridgeNamespace + "-" + nodeId;
    }

    private String getAddress(int endpointId) {
        long hostIndex = pid % SUBNET_COUNT * 16 + endpointIds.indexOf(endpointId) + 1;
        return "198.%d.%d.%d".formatted(18 + (hostIndex >> 16), (hostIndex >> 8) & 0xff, hostIndex & 0xff);
    }

    private String formatAddresses(List<Integer> ids) {
        return ids.stream().map(this::getAddress).collect(Collectors.joining(", "));
    }

    private static void runIp(String arguments) {
        ExternalCommand.runChecked(("ip " + arguments).split(" ", -1));
    }
}
