package io.epochlog.controller.admin;

import io.epochlog.controller.common.RequestException;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.raft.MetadataLog;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.network.Endpoint;
import java.util.Map;

/** Validates an operator's request to grow the quorum from three controllers to five. */
public final class ControllerAddition {
    private ControllerAddition() {}

    public static void addControllers(MetadataLog log, MetadataImage committedImage, Map<Integer, Endpoint> endpoints) {
        if (committedImage.getFeatureVersion() < FeatureVersion.V2) {
            throw createRefusal("five controllers need featureVersion=" + FeatureVersion.V2
                    + "; run 'epochlog cluster finalize-upgrade' first");
        }
        for (int nodeId : endpoints.keySet()) {
            if (committedImage.findBroker(nodeId) != null) {
                throw createRefusal("nodeId=" + nodeId + " belongs to a broker");
            }
        }
        try {
            log.addVoters(endpoints);
        } catch (OperatorException e) {
            throw createRefusal(String.valueOf(e.getMessage()));
        }
    }

    private static RequestException createRefusal(String message) {
        return new RequestException(ControllerError.INVALID_REQUEST, message);
    }
}
