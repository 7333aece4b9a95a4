package io.epochlog.broker;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;

/** Advertises the further listeners of a broker that registered before the finalization of feature version 4. State thread only. */
record ListenerReporter(ControllerChannel controller, BrokerProfile profile) {
    static final long INTERVAL_MS = 1_000;

    void reportMissingListeners() {
        BrokerIncarnation identity = controller.getIdentity();
        BrokerState broker = identity == null ? null : controller.getImage().findBroker(identity.brokerId());
        if (broker != null
                && broker.identity().equals(identity)
                && broker.profile().listenerEndpoints().isEmpty()
                && controller.getImage().getFeatureVersion() >= FeatureVersion.V4) {
            controller.sendRequest(
                    new ControllerRequest.SetListeners(broker.identity(), profile.listenerEndpoints()),
                    INTERVAL_MS,
                    _ -> {});
        }
    }
}
