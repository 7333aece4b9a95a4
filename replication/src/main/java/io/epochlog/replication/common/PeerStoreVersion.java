package io.epochlog.replication.common;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.storage.api.LogStore;

/**
 * Data from another broker can need a feature version whose finalization this broker's metadata still lacks. A store of the
 * earlier version would drop a part of that data, such as the open transactions.
 */
public final class PeerStoreVersion {
    private PeerStoreVersion() {}

    /** The peer's {@code featureVersion} proves the finalization, so replication does not wait for the controllers. */
    public static void adoptVersion(LogStore store, int featureVersion) {
        if (featureVersion > FeatureVersion.LATEST) {
            throw new MalformedDataException(
                    "featureVersion=" + featureVersion + " exceeds latestVersion=" + FeatureVersion.LATEST);
        }
        store.raiseFeatureVersion(featureVersion);
    }
}
