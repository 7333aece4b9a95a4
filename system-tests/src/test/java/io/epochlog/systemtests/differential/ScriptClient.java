package io.epochlog.systemtests.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.epochlog.launcher.ClusterSecurity;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.differential.ResponseFlattener.Value;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TlsConnections;
import io.epochlog.wire.BlockingConnection;
import io.epochlog.wire.EncodedRequest;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ApiKeys;

/** Executes the lines of a request script on one cluster, and holds that cluster's values of the script's variables. */
final class ScriptClient implements AutoCloseable {
    private static final Pattern VARIABLE = Pattern.compile("\\$\\{([^}]+)}");
    private static final String BARRIER_TOPIC = "barrier";

    private final LocalCluster cluster;
    private final ResponseFlattener flattener = new ResponseFlattener();
    private final Map<Integer, BlockingConnection> connections = new HashMap<>();
    private final Map<String, String> variables = new HashMap<>();
    private int targetBrokerId;
    private int barrierCount;

    ScriptClient(LocalCluster cluster) throws IOException {
        this.cluster = cluster;
        cluster.getBrokers()
                .forEach(broker -> flattener.addAlias(String.valueOf(broker.kafkaPort()), "port-" + broker.id()));
        sendInternalRequest(
                0,
                ApiKeys.CREATE_TOPICS,
                "{topics:[{name:'%s',numPartitions:-1,replicationFactor:-1,assignments:[{brokerIds:[0,1,2]}]}]}"
                        .formatted(BARRIER_TOPIC));
    }

    Map<String, Value> sendRequest(ApiKeys apiKey, short version, String json) throws IOException {
        return sendRequest(targetBrokerId, apiKey, version, json);
    }

    /** Binds {@code name} to the first field of {@code response} whose path ends in {@code pathSuffix}, if there is one. */
    void bindVariable(String name, Map<String, Value> response, String pathSuffix) {
        findValue(response, pathSuffix).ifPresent(value -> {
            variables.put(name, value.actual());
            if (!value.actual().equals(value.comparable())) {
                flattener.addAlias(value.actual(), name);
            }
        });
    }

    void executeDirective(String[] words) {
        switch (words[0]) {
            case "broker" -> targetBrokerId = Integer.parseInt(words[1]);
            case "group-coordinator" -> targetBrokerId = findCoordinator(0, words[1]);
            case "transaction-coordinator" -> targetBrokerId = findCoordinator(1, words[1]);
            case "next-broker" ->
                targetBrokerId = (targetBrokerId + 1) % cluster.getBrokers().size();
            case "first-epoch" -> {
                String epoch = waitForField(
                        0, ApiKeys.METADATA, "{topics:[{name:'" + words[1] + "'}]}", "leader_epoch", "\\d+");
                variables.put("first-epoch", epoch);
                flattener.setFirstEpoch(Integer.parseInt(epoch));
            }
            case "set" -> variables.put(words[1], words[2]);
            case "await-metadata" -> {
                // A Kafka broker shows a change before it has acted on it, but it acts on changes in order.
                awaitBarrier();
                awaitBarrier();
                for (String topic : Arrays.copyOfRange(words, 1, words.length)) {
                    bindVariable(
                            topic,
                            sendInternalRequest(0, ApiKeys.METADATA, "{topics:[{name:'" + topic + "'}]}"),
                            "topic_id");
                }
            }
            case "await-reassignments" ->
                waitForField(0, ApiKeys.LIST_PARTITION_REASSIGNMENTS, "{topics:null}", "partition_index", "absent");
            case "await-markers" ->
                waitForField(
                        findCoordinator(1, words[1]),
                        ApiKeys.DESCRIBE_TRANSACTIONS,
                        "{transactionalIds:['" + words[1] + "']}",
                        "transaction_state",
                        "Empty|Complete.*");
            case "await-coordinators" -> {
                findCoordinator(0, "any");
                findCoordinator(1, "any");
                awaitBarrier();
                awaitBarrier();
                for (NodeSpec broker : cluster.getBrokers()) {
                    waitForField(broker.id(), ApiKeys.LIST_GROUPS, "{}", "error_code", "0");
                    waitForField(broker.id(), ApiKeys.LIST_TRANSACTIONS, "{}", "error_code", "0");
                    waitForField(broker.id(), ApiKeys.INIT_PRODUCER_ID, "{transactionalId:null}", "error_code", "0");
                }
            }
            default -> throw new IllegalArgumentException("unknown directive " + words[0]);
        }
    }

    @Override
    public void close() throws IOException {
        for (BlockingConnection connection : connections.values()) {
            connection.close();
        }
    }

    private int findCoordinator(int keyType, String key) {
        return Integer.parseInt(waitForField(
                0,
                ApiKeys.FIND_COORDINATOR,
                "{keyType:%d,coordinatorKeys:['%s']}".formatted(keyType, key),
                "node_id",
                "\\d+"));
    }

    /** Changes a setting, and waits until every broker shows it. */
    private void awaitBarrier() {
        String value = Integer.toString(++barrierCount);
        String resource = "{resources:[{resourceType:2,resourceName:'" + BARRIER_TOPIC + "',%s}]}";
        sendInternalRequest(
                0,
                ApiKeys.INCREMENTAL_ALTER_CONFIGS,
                resource.formatted("configs:[{name:'flush.ms',value:'" + value + "'}]"));
        for (NodeSpec broker : cluster.getBrokers()) {
            waitForField(
                    broker.id(),
                    ApiKeys.DESCRIBE_CONFIGS,
                    resource.formatted("configurationKeys:['flush.ms']"),
                    "value",
                    value);
        }
    }

    private String waitForField(int brokerId, ApiKeys apiKey, String json, String pathSuffix, String expectedPattern) {
        String value = Polling.pollUntil(
                StockClients.TIMEOUT,
                Duration.ofMillis(5),
                () -> findValue(sendInternalRequest(brokerId, apiKey, json), pathSuffix)
                        .map(Value::actual)
                        .orElse("absent"),
                actual -> actual.matches(expectedPattern));
        assertThat(value).as("%s of %s %s", pathSuffix, apiKey, json).matches(expectedPattern);
        return value;
    }

    private static Optional<Value> findValue(Map<String, Value> response, String pathSuffix) {
        return response.keySet().stream()
                .filter(path -> path.endsWith(pathSuffix))
                .findFirst()
                .map(response::get);
    }

    private Map<String, Value> sendInternalRequest(int brokerId, ApiKeys apiKey, String json) {
        return assertDoesNotThrow(() -> sendRequest(brokerId, apiKey, apiKey.latestVersion(false), json));
    }

    private Map<String, Value> sendRequest(int brokerId, ApiKeys apiKey, short version, String json)
            throws IOException {
        String expandedJson = VARIABLE.matcher(json)
                .replaceAll(
                        match -> Objects.requireNonNull(variables.get(match.group(1)), match.group() + " is unbound"));
        EncodedRequest request = EncodedRequest.encodeRequest(
                RequestParser.parseRequest(apiKey, version, expandedJson), version, "differential", 0);
        if (!connections.containsKey(brokerId)) {
            NodeSpec broker = cluster.getNode(brokerId);
            connections.put(
                    brokerId,
                    ClusterSecurity.isSecure(cluster.getSpec())
                            ? new TlsConnections(cluster).connectTo(broker)
                            : new BlockingConnection(
                                    broker.host(), broker.kafkaPort(), "differential", StockClients.TIMEOUT));
        }
        try {
            connections.get(brokerId).writeFrame(request.payload());
            ByteBuffer payload = connections.get(brokerId).readFrame();
            request.decoder().readHeader(payload);
            return flattener.flattenResponse(apiKey.messageType.responseSchemas()[version].read(payload));
        } catch (EOFException | SocketException _) {
            connections.remove(brokerId).close();

            return Map.of("connection", new Value("closed", "closed"));
        }
    }
}
