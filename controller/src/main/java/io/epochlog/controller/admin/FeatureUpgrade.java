package io.epochlog.controller.admin;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.raft.MetadataLog;
import io.epochlog.runtime.FeatureVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Raises the {@link FeatureVersion} once every node is known to support it. A node that is down might return with the
 * previous release, so it counts as not upgraded. Confined to the state thread.
 */
public final class FeatureUpgrade {
    private final MetadataLog log;
    /** By broker ID, the latest incarnation that sent a heartbeat in the latest protocol version. */
    private final Map<Integer, BrokerIncarnation> upgradedBrokers = new HashMap<>();

    public FeatureUpgrade(MetadataLog log) {
        this.log = log;
    }

    public static void raiseVersion(WriteBatch batch, int featureVersion) {
        if (batch.getImage().getFeatureVersion() < featureVersion) {
            batch.changeImage(new MetadataRecord.SetFeatureVersion(featureVersion));
        }
    }

    public static void setListeners(WriteBatch batch, ControllerRequest.SetListeners request) {
        BrokerState broker = RequestException.requireBroker(
                batch.getImage(), request.broker().brokerId());
        BrokerProfile profile = broker.profile();
        if (broker.identity().equals(request.broker())) {
            batch.changeImage(new MetadataRecord.PutBroker(
                    broker.withProfile(profile.withListeners(request.listenerEndpoints()))));
        }
    }

    public void recordProtocolVersion(BrokerIncarnation broker, int protocolVersion) {
        if (protocolVersion >= FeatureVersion.LATEST) {
            upgradedBrokers.put(broker.brokerId(), broker);
        }
    }

    /** Returns whether the cluster is below feature version 4, and a live broker can run an earlier release than this one. */
    public boolean mayHaveLiveOldBroker(MetadataImage image) {
        return image.getFeatureVersion() < FeatureVersion.V4
                && image.getBrokers().stream().anyMatch(broker -> broker.live() && !isUpgraded(broker));
    }

    public void finalizeUpgrade(WriteBatch batch) {
        if (batch.getImage().getFeatureVersion() == FeatureVersion.LATEST) {
            return;
        }
        List<Integer> brokerIds = batch.getImage().getBrokers().stream()
                .filter(broker -> !broker.live() || !isUpgraded(broker))
                .map(broker -> broker.identity().brokerId())
                .toList();
        List<Integer> controllerIds = log.listPeerIdsWithoutVersion(FeatureVersion.LATEST);
        if (!brokerIds.isEmpty() || !controllerIds.isEmpty()) {
            throw new RequestException(
                    ControllerError.INVALID_REQUEST,
                    "featureVersion=" + FeatureVersion.LATEST + " needs every node to run this release, but brokers "
                            + brokerIds + " and controllers " + controllerIds
                            + " are down or run an earlier one; upgrade and start them, or decommission those brokers");
        }
        raiseVersion(batch, FeatureVersion.LATEST);
    }

    private boolean isUpgraded(BrokerState broker) {
        return broker.identity().equals(upgradedBrokers.get(broker.identity().brokerId()));
    }
}
