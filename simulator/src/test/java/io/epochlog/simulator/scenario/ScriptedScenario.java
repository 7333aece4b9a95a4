package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.KafkaApi;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.replication.ReplicaManager;
import io.epochlog.replication.SharedReplication;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.WalLogStore;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.StorageListener;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.testkit.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Production storage, replication and Kafka API under a {@link ScenarioController}, for exact epochs and timing. */
final class ScriptedScenario extends Scenario {
    private static final Pattern EPOCH_RANGE = Pattern.compile("(\\d+):\\[(\\d+),(\\d+)\\)");

    final ScenarioController controller;
    private final Map<Integer, Broker> brokers = new HashMap<>();
    private final Map<Integer, SessionProxy> proxies = new HashMap<>();
    private ReplicationSettings settings = ReplicationSettings.DEFAULTS;
    private int recordsPerBatch = 1;

    ScriptedScenario() {
        this(1, 1);
    }

    ScriptedScenario(long seed, int partitionCount) {
        super(seed);
        controller = new ScenarioController(simulation, partitionCount);
    }

    void setLookupEpochCount(int epochCount) {
        settings = new ReplicationSettings(
                settings.sendIntervalNanos(),
                settings.stallTimeoutMs(),
                settings.liveWindowBytes(),
                settings.catchUpWindowBytes(),
                settings.maxReadBytes(),
                epochCount,
                settings.retentionIntervalMs(),
                settings.expiredEpochCount());
    }

    /** Sets the size of the batches that {@link #startBroker} writes. It must divide the length of every epoch. */
    void setRecordsPerBatch(int recordCount) {
        recordsPerBatch = recordCount;
    }

    SessionProxy getProxy(int followerId) {
        return proxies.computeIfAbsent(followerId, _ -> new SessionProxy());
    }

    /** Starts brokers on whatever their disks hold. */
    void startBrokers(int... brokerIds) {
        for (int brokerId : brokerIds) {
            startBroker(brokerId, "", 0);
        }
    }

    /** Starts a broker that durably holds {@code diagram}. */
    void startBroker(int brokerId, String diagram, long highWatermark) {
        NodeRuntime base = getNode(brokerId).start();
        NodeRuntime runtime = new NodeRuntime(
                brokerId,
                base.processId(),
                base.loop(),
                base.threads(),
                base.disk(),
                base.proofDirectory(),
                getProxy(brokerId).wrapNetwork(base.network()),
                base.random(),
                base.metrics());
        LogStore store = openStore(runtime);
        ControllerChannel channel = controller.registerBroker(runtime);
        BrokerIncarnation identity = Objects.requireNonNull(channel.getIdentity());
        ReplicaManager replicas = new ReplicaManager(runtime, settings, channel, store, new SharedReplication());
        KafkaApi api = new KafkaApi(
                runtime,
                KafkaApiSettings.DEFAULTS,
                channel,
                replicas,
                store,
                (_, _, _, _, _, _) -> {
                    throw new AssertionError("a scripted scenario has no group coordinator");
                },
                (_, _) -> {
                    throw new AssertionError("a scripted scenario has no transaction coordinator");
                });
        brokers.put(brokerId, new Broker(runtime.loop(), store, replicas, api));
        store.setListener(new StorageListener() {

            @Override
            public void handleDamage() {
                throw new AssertionError("brokerId=" + brokerId + " found damage");
            }
        });
        DiskReport report = store.getDiskReport();
        assertThat(report.allPartitionsDamaged()).isFalse();
        assertThat(report.damagedPartitions()).isEmpty();
        store.beginIncarnation(
                Objects.requireNonNull(getImage().getClusterId()), identity.incarnation(), report, () -> {
                    writeDiagram(store.getOrCreateLog(PARTITION_ID), diagram, highWatermark);
                    store.awaitDurable(() -> replicas.beginIncarnation(identity));
                });
        waitUntil(replicas::isServing);
    }

    boolean isDiskFull(int brokerId) {
        return getBroker(brokerId).store().isDiskFull();
    }

    void stopBroker(int brokerId) {
        getNode(brokerId).losePower();
        controller.markDead(brokerId);
    }

    /** Elects the first member of the ISR, and waits until it has started the epoch. */
    void electLeader(int epoch, int... isrBrokerIds) {
        controller.electLeader(epoch, isrBrokerIds);
        waitUntil(() -> getLog(isrBrokerIds[0]).getEndPosition().epoch() == epoch);
    }

    @Override
    MetadataImage getImage() {
        return controller.getImage();
    }

    @Override
    @Nullable
    PartitionLog findLog(int brokerId, PartitionId partitionId) {
        return getBroker(brokerId).store().findLog(partitionId);
    }

    @Override
    @Nullable
    PartitionLeader findLeader(int brokerId, PartitionId partitionId) {
        return getBroker(brokerId).replicas().findLeader(partitionId);
    }

    @Override
    KafkaTestClient connectClient(int brokerId) {
        return new KafkaTestClient(
                simulation, getBroker(brokerId).loop(), getBroker(brokerId).api()::openSession);
    }

    @Override
    Integer findEpochLabel(int epoch) {
        return epoch;
    }

    private Broker getBroker(int brokerId) {
        return Objects.requireNonNull(brokers.get(brokerId));
    }

    private static LogStore openStore(NodeRuntime runtime) {
        try {
            return WalLogStore.open(runtime, StorageSettings.TINY);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Each epoch has its own producer, so equal epochs and offsets give equal bytes on every broker. */
    private void writeDiagram(PartitionLog log, String diagram, long highWatermark) {
        for (Matcher range = EPOCH_RANGE.matcher(diagram); range.find(); ) {
            int epoch = Integer.parseInt(range.group(1));
            int startOffset = Integer.parseInt(range.group(2));
            assertThat(log.getLogEndOffset()).as("start of %s", range.group()).isEqualTo(startOffset);
            log.startEpoch(epoch);
            for (int offset = startOffset; offset < Integer.parseInt(range.group(3)); offset += recordsPerBatch) {
                ByteBuffer batch = KafkaTestClient.createBatch(epoch, offset - startOffset, recordsPerBatch)
                        .buffer();
                BatchHeader.assignPosition(batch, 0, offset, epoch);
                log.append(batch, SimulatedNode.WALL_CLOCK_ORIGIN_MS);
            }
        }
        log.advanceHighWatermark(highWatermark);
    }

    private record Broker(EventLoop loop, LogStore store, ReplicaManager replicas, KafkaApi api) {}
}
