package io.epochlog.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** Checks that all processes apply the same entries, and that each activation commits a prefix of its appends. */
final class CommitHistory {
    private final TreeMap<Long, Long> stateHashesByIndex = new TreeMap<>(Map.of(0L, 0L));
    private final Map<Integer, Integer> committedCountsByActivation = new HashMap<>();
    private final UUID clusterId;
    private int activationCount;

    CommitHistory(UUID clusterId) {
        this.clusterId = clusterId;
    }

    UUID getClusterId() {
        return clusterId;
    }

    int registerActivation() {
        return ++activationCount;
    }

    int getActivationCount() {
        return activationCount;
    }

    long getLastIndex() {
        return stateHashesByIndex.lastKey();
    }

    int getEntryCount() {
        return stateHashesByIndex.size() - 1;
    }

    /** Records that a process applied {@code index} right after {@code previousIndex}, giving {@code stateHash}. */
    void recordEntry(long previousIndex, long index, long stateHash, int activationId, int sequence) {
        Long expectedIndex = stateHashesByIndex.higherKey(previousIndex);
        if (expectedIndex == null && index > previousIndex) {
            int committedCount = committedCountsByActivation.merge(activationId, 1, Integer::sum);
            if (committedCount != sequence + 1) {
                throw new AssertionError("sequence=" + sequence + " committed as number " + committedCount);
            }
            stateHashesByIndex.put(index, stateHash);
        } else if (expectedIndex == null || expectedIndex != index) {
            throw new AssertionError("index=" + index + " follows " + previousIndex + ", expected " + expectedIndex);
        }
        checkState(index, stateHash);
    }

    /** Checks the state after all entries through {@code index}. */
    void checkState(long index, long stateHash) {
        if (stateHashesByIndex.floorEntry(index).getValue() != stateHash) {
            throw new AssertionError("conflicting state at index=" + index);
        }
    }
}
