package io.epochlog.kafka;

import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.ReplicaManager;
import io.epochlog.replication.SharedReplication;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.WalLogStore;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.StorageListener;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.Simulation;
import io.epochlog.testkit.controller.ScriptedChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** Three brokers with the production storage, replication and Kafka API on simulated disks and links. */
public final class TestCluster {
    private static final long CLIENT_TIMEOUT_MS = 40_000;

    public final Simulation simulation = new Simulation(1);
    public final ApiController controller = new ApiController(simulation);
    /** Group requests, which the test answers. */
    public final List<Consumer<ApiMessage>> groupCallbacks = new ArrayList<>();

    public final List<ApiMessage> groupRequests = new ArrayList<>();

    /** Runs inside the handler of each group request. */
    public Runnable groupRequestListener = () -> {};

    private final Map<Integer, Broker> brokers = new TreeMap<>();

    public record Broker(
            NodeRuntime runtime, ScriptedChannel channel, LogStore store, ReplicaManager replicas, KafkaApi api) {}

    public TestCluster() {
        this(KafkaApiSettings.DEFAULTS);
    }

    public TestCluster(KafkaApiSettings settings) {
        this(settings, StorageSettings.TINY);
    }

    public TestCluster(KafkaApiSettings settings, StorageSettings storageSettings) {
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            NodeRuntime runtime = simulation.getNode(brokerId).start();
            runtime.loop().execute(() -> startBroker(runtime, settings, storageSettings));
        }
        simulation.runUntil(
                () -> brokers.size() == 3
                        && brokers.values().stream()
                                .allMatch(broker -> broker.replicas().isServing()),
                1_000);
        simulation.runForMs(10);
    }

    public Broker getBroker(int brokerId) {
        return brokers.get(brokerId);
    }

    public TestClient connectClient(int brokerId) {
        return connectClient(getBroker(brokerId), null);
    }

    public TestClient connectClient(int brokerId, String listenerName) {
        return connectClient(getBroker(brokerId), new ClientListener(listenerName, true, List.of()));
    }

    public Topic createTopic(String name, int partitionCount) {
        return createTopic(name, partitionCount, Map.of());
    }

    public Topic createTopic(String name, int partitionCount, Map<String, String> settings) {
        Topic topic = controller.createTopic(name, partitionCount, settings);
        IntStream.range(0, partitionCount).forEach(index -> awaitLeader(topic, index, 1));
        return topic;
    }

    public void moveLeader(Topic topic, int index, int brokerId) {
        controller.electLeader(topic, index, brokerId);
        simulation.runForMs(5);
        awaitLeader(topic, index, brokerId);
    }

    public PartitionLeader findLeader(Topic topic, int index, int brokerId) {
        return getBroker(brokerId).replicas().findLeader(new PartitionId(topic.id(), index));
    }

    public PartitionLog findLog(Topic topic, int index, int brokerId) {
        return getBroker(brokerId).store().findLog(new PartitionId(topic.id(), index));
    }

    /** Cuts {@code brokerId} off from the other brokers. */
    public void partitionBroker(int brokerId) {
        brokers.keySet().stream()
                .filter(otherId -> otherId != brokerId)
                .forEach(otherId -> simulation.getNetwork().partition(brokerId, otherId));
    }

    /** Sets the batching delay of {@code brokerId} to its maximum, or to zero unless the network is congested. */
    public void setSaturated(int brokerId, boolean saturated) {
        getBroker(brokerId).runtime().batchingDelay().addExcessCpuNanos(saturated ? 10_000_000_000L : -10_000_000_000L);
    }

    public long readGauge(int brokerId, String metricName) {
        return simulation.getNode(brokerId).getMetrics().readGauge(metricName);
    }

    public long getCount(int brokerId, String metricName) {
        return simulation.getNode(brokerId).getMetrics().getCount(metricName);
    }

    private TestClient connectClient(Broker broker, @Nullable ClientListener listener) {
        return new TestClient(
                simulation, CLIENT_TIMEOUT_MS, broker.runtime().loop(), broker.api()::openSession, listener);
    }

    private void awaitLeader(Topic topic, int index, int brokerId) {
        simulation.runUntil(
                () -> findLeader(topic, index, brokerId) != null
                        && findLeader(topic, index, brokerId).isEpochCommitted(),
                2_000);
    }

    private void startBroker(NodeRuntime runtime, KafkaApiSettings settings, StorageSettings storageSettings) {
        LogStore store;
        try {
            store = WalLogStore.open(runtime, storageSettings);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ScriptedChannel channel = controller.registerBroker(runtime);
        ReplicaManager replicas =
                new ReplicaManager(runtime, ReplicationSettings.DEFAULTS, channel, store, new SharedReplication());
        store.setListener(new StorageListener() {

            @Override
            public void handleDamage() {
                throw new AssertionError("brokerId=" + runtime.nodeId() + " reported damage");
            }
        });
        KafkaApi api = new KafkaApi(
                runtime,
                settings,
                channel,
                replicas,
                store,
                (_, request, _, _, _, callback) -> {
                    groupRequests.add(request);
                    groupCallbacks.add(callback);
                    groupRequestListener.run();
                },
                (request, client) -> {
                    groupRequests.add(request);
                    client.sendResponse(
                            ApiKeys.forId(request.apiKey()).messageType.newResponse());
                });
        brokers.put(runtime.nodeId(), new Broker(runtime, channel, store, replicas, api));
        store.beginIncarnation(
                controller.getImage().getClusterId(),
                1,
                store.getDiskReport(),
                () -> runtime.loop().scheduleMs(5, () -> replicas.beginIncarnation(channel.getIdentity())));
    }
}
