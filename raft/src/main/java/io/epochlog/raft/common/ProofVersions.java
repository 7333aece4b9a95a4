package io.epochlog.raft.common;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * R16: the highest known version of each voter's proof. A voter increments its own whenever it starts without proof, and its peers
 * keep that in their proof files. A file with a lower version is from a host that the voter has left, so it proves nothing. Immutable.
 */
public record ProofVersions(Map<Integer, Integer> versionsByNodeId) {
    public static final ProofVersions EMPTY = new ProofVersions(Map.of());
    private static final int MAX_NODE_COUNT = 32;
    public static final int SIZE_BYTES = (1 + 2 * MAX_NODE_COUNT) * Integer.BYTES;

    public static ProofVersions readFrom(ByteBuffer buffer) {
        Map<Integer, Integer> versions = new TreeMap<>();
        for (int count = Math.min(buffer.getInt(), MAX_NODE_COUNT); count > 0; count--) {
            versions.put(buffer.getInt(), buffer.getInt());
        }
        return new ProofVersions(Collections.unmodifiableMap(versions));
    }

    /** Writes at most {@link #SIZE_BYTES}. */
    public void writeTo(ByteBuffer buffer) {
        buffer.putInt(versionsByNodeId.size());
        versionsByNodeId.forEach((nodeId, version) -> buffer.putInt(nodeId).putInt(version));
    }

    public int getVersion(int nodeId) {
        return versionsByNodeId.getOrDefault(nodeId, 0);
    }

    public ProofVersions incrementVersion(int nodeId) {
        return mergeVersions(new ProofVersions(Map.of(nodeId, getVersion(nodeId) + 1)));
    }

    public ProofVersions mergeVersions(ProofVersions other) {
        Map<Integer, Integer> versions = new TreeMap<>(versionsByNodeId);
        other.versionsByNodeId.forEach((nodeId, version) -> {
            if (versions.size() < MAX_NODE_COUNT || versions.containsKey(nodeId)) {
                versions.merge(nodeId, version, Math::max);
            }
        });
        return new ProofVersions(Collections.unmodifiableMap(versions));
    }
}
