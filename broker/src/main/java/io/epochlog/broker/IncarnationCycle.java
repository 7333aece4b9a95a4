package io.epochlog.broker;

import io.epochlog.controller.client.ControllerClient;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.disk.DiskReport;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R2: takes a broker through a registration at start, and again whenever a shard finds damage. The order is what makes the
 * evidence trustworthy: stop changing logs, report, wait for the commit, discard what is damaged, and only then serve. Each
 * step is a barrier for all shards, because they share one incarnation. Confined to the thread of shard 0.
 */
final class IncarnationCycle {
    private static final Logger LOG = LoggerFactory.getLogger(IncarnationCycle.class);

    /** {@code sentReport} also names the logs that are about to be emptied. */
    private record Evidence(DiskReport storeReport, DiskReport sentReport) {}

    private final ShardSet shards;
    private final ControllerClient controller;
    private final ObservedLineages observedLineages;
    private boolean registering = true;
    private boolean registrationDue;
    private boolean stopped;

    /** The first registration begins with {@link #register}. */
    IncarnationCycle(ShardSet shards, ControllerClient controller, ObservedLineages observedLineages) {
        this.shards = shards;
        this.controller = controller;
        this.observedLineages = observedLineages;
        controller.setRecoveryListener(this::registerAgain);
    }

    void registerAgain() {
        registrationDue = true;
        if (!registering && !stopped) {
            register();
        }
    }

    void register() {
        registering = true;
        shards.awaitShards(IncarnationCycle::stopShard, () -> {
            registrationDue = false;
            shards.callShards(IncarnationCycle::collectEvidence, this::sendRegistration);
        });
    }

    /** R8: ends the last incarnation of this process, and only then records that on the disk. */
    void stopServing(Runnable onStopped) {
        stopped = true;
        shards.awaitShards(IncarnationCycle::stopShard, () -> controller.recordStop(onStopped));
    }

    private static void stopShard(BrokerShard shard, Runnable onIdle) {
        shard.getReplicas().endIncarnation(onIdle);
    }

    private static void collectEvidence(BrokerShard shard, Consumer<Evidence> callback) {
        DiskReport report = shard.getStore().getDiskReport();
        callback.accept(
                new Evidence(report, shard.getReplicas().getPlannedLosses().addToReport(report)));
    }

    private void sendRegistration(Map<Integer, Evidence> evidence) {
        Map<Integer, DiskReport> sentReports = new TreeMap<>();
        evidence.forEach((shardIndex, entry) -> sentReports.put(shardIndex, entry.sentReport()));
        controller.register(
                sentReports,
                () -> recordRegistration(shard -> Objects.requireNonNull(
                                evidence.get(shard.getRuntime().shardIndex()))
                        .storeReport()));
    }

    private void recordRegistration(Function<BrokerShard, DiskReport> reports) {
        BrokerIncarnation identity = Objects.requireNonNull(controller.getIdentity());
        UUID clusterId = Objects.requireNonNull(controller.getImage().getClusterId());
        int generation = controller.getImage().getGeneration();
        shards.awaitShards(
                (shard, onDurable) -> {
                    DiskReport report = reports.apply(shard);
                    Runnable recorder = () ->
                            shard.getStore().beginIncarnation(clusterId, identity.incarnation(), report, onDurable);
                    if (Generations.extractFromIncarnation(report.walPosition().incarnation()) < generation) {
                        reportLineages(shard, recorder);
                    } else {
                        recorder.run();
                    }
                },
                () -> beginServing(identity));
    }

    private void reportLineages(BrokerShard shard, Runnable onSent) {
        LineageReporter.reportLogs(shard.getStore(), shard.getController());
        if (shard.getRuntime().shardIndex() == 0) {
            LineageReporter.reportObservedLineages(observedLineages, controller, onSent);
        } else {
            onSent.run();
        }
    }

    private void beginServing(BrokerIncarnation identity) {
        if (stopped) {
            return;
        }
        if (registrationDue) {
            register();
        } else {
            registering = false;
            shards.runOnShards(
                    shard -> shard.getReplicas().beginIncarnation(identity),
                    () -> LOG.info(
                            "Broker {} is serving as incarnation={}", identity.brokerId(), identity.incarnation()));
        }
    }
}
