package io.epochlog.broker;

import io.epochlog.controller.client.ControllerClient;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.replication.ReplicaManager;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.StorageListener;
import java.util.Objects;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R2: takes a broker through a registration at start, and again whenever it finds damage. The order is what makes the
 * evidence trustworthy: stop changing logs, report, wait for the commit, discard what is damaged, and only then serve.
 */
final class IncarnationCycle implements StorageListener {
    private static final Logger LOG = LoggerFactory.getLogger(IncarnationCycle.class);

    private final LogStore store;
    private final ControllerClient controller;
    private final ReplicaManager replicas;
    private final ObservedLineages observedLineages;
    private boolean registering;
    private boolean registrationDue;

    IncarnationCycle(
            LogStore store, ControllerClient controller, ReplicaManager replicas, ObservedLineages observedLineages) {
        this.observedLineages = observedLineages;
        this.store = store;
        this.controller = controller;
        this.replicas = replicas;
        controller.setRecoveryListener(this::registerAgain);
        replicas.getPlannedLosses().setRegistrationTask(this::registerAgain);
    }

    @Override
    public void handleDamage() {
        registerAgain();
    }

    private void registerAgain() {
        registrationDue = true;
        if (!registering) {
            register();
        }
    }

    void register() {
        registering = true;
        replicas.endIncarnation(() -> {
            registrationDue = false;
            DiskReport report = store.getDiskReport();
            controller.register(replicas.getPlannedLosses().addToReport(report), () -> recordRegistration(report));
        });
    }

    private void recordRegistration(DiskReport report) {
        BrokerIncarnation identity = Objects.requireNonNull(controller.getIdentity());
        UUID clusterId = Objects.requireNonNull(controller.getImage().getClusterId());
        if (Generations.extractFromIncarnation(report.walPosition().incarnation())
                < controller.getImage().getGeneration()) {
            LineageReporter.reportLineages(
                    store, observedLineages, controller, () -> beginIncarnation(clusterId, identity, report));
        } else {
            beginIncarnation(clusterId, identity, report);
        }
    }

    private void beginIncarnation(UUID clusterId, BrokerIncarnation identity, DiskReport report) {
        store.beginIncarnation(clusterId, identity.incarnation(), report, () -> {
            if (registrationDue) {
                register();
            } else {
                registering = false;
                replicas.beginIncarnation(identity);
                LOG.info("Broker {} is serving as incarnation={}", identity.brokerId(), identity.incarnation());
            }
        });
    }
}
