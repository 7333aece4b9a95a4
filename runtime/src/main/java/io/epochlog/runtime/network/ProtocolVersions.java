package io.epochlog.runtime.network;

import io.epochlog.runtime.FeatureVersion;

/**
 * A range of versions of the protocol between nodes. A release that changes a message raises {@code max} and marks the
 * addition with {@code Since}. Its {@code min} is at most the {@code max} of the release before it.
 */
public record ProtocolVersions(int min, int max) {
    public static final ProtocolVersions SUPPORTED = new ProtocolVersions(FeatureVersion.V1, FeatureVersion.LATEST);

    @Override
    public String toString() {
        return min + ".." + max;
    }
}
