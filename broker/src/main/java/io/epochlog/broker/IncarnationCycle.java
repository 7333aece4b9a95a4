package io.epochlog.broker;

import io.epochlog.controller.client.ControllerClient;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.DiskReport;
import io.epochlog.replication.ReplicaManager;
import io.epochlog.storage.LogStore;
import io.epochlog.storage.StorageListener;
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
    private boolean registering;
    private boolean damageUnreported;

    IncarnationCycle(LogStore store, ControllerClient controller, ReplicaManager replicas) {
        this.store = store;
        this.controller = controller;
        this.replicas = replicas;
    }

    @Override
    public void handleDamage() {
        damageUnreported = true;
        if (!registering) {
            register();
        }
    }

    void register() {
        registering = true;
        replicas.endIncarnation(() -> {
            damageUnreported = false;
            DiskReport report = store.getDiskReport();
            controller.register(report, () -> recordRegistration(report));
        });
    }

    private void recordRegistration(DiskReport report) {
        BrokerIncarnation identity = Objects.requireNonNull(controller.getIdentity());
        UUID clusterId = Objects.requireNonNull(controller.getImage().getClusterId());
        store.beginIncarnation(clusterId, identity.incarnation(), report, () -> {
            if (damageUnreported) {
                register();
            } else {
                registering = false;
                replicas.beginIncarnation(identity);
                LOG.info("Broker {} is serving as incarnation={}", identity.brokerId(), identity.incarnation());
            }
        });
    }
}
