package io.epochlog.groups;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.types.CompactArrayOf;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a message whose keys would form large clusters in Kafka's keyed collections. Those use linear probing, and a
 * resize reinserts an entry's whole cluster for every entry: 9,000 entries with one name take 47 s to parse. The scanner
 * follows the message's schema, and inserts the hash of each key into a table of the size that Kafka would use.
 */
public final class CollisionScanner {
    /** About 0.1 s. Allows 700 equal keys, or 14,000 consecutive partition indexes. */
    private static final long MAX_COST = 200_000_000;
    /** A response keys unknown topic IDs by their absent names. */
    private static final int MAX_TOPIC_ID_COUNT = 10_000;

    private final ByteBuffer body;
    private final int maxArrayLength;
    private final int minOuterLength;
    private final int keyedDepth;
    private int depth;
    private long cost;
    private int topicIdCount;
    private boolean finished;

    /**
     * @param maxArrayLength ends the scan at a longer array of keys, which the caller must refuse
     * @param minOuterLength ends the scan at a shorter outermost array
     * @param keyedDepth how many levels of nested arrays have keys
     */
    public CollisionScanner(ByteBuffer body, int maxArrayLength, int minOuterLength, int keyedDepth) {
        this.body = body;
        this.maxArrayLength = maxArrayLength;
        this.minOuterLength = minOuterLength;
        this.keyedDepth = keyedDepth;
    }

    /** Consumes the body, and throws INVALID_REQUEST if it has too many collisions. */
    public void scanMessage(Schema schema) {
        readStruct(schema);
    }

    /** Returns the hash of the entry's key: its topic ID and first string, or else its first integer. */
    private @Nullable Integer readStruct(Schema schema) {
        Integer nameHash = null;
        Integer firstInteger = null;
        Integer idHash = null;
        for (int index = 0; index < schema.numFields() && !finished; index++) {
            Type type = schema.get(index).def.type;
            if (type.arrayElementType().isPresent()) {
                readArray(
                        type instanceof CompactArrayOf ? ByteUtils.readUnsignedVarint(body) - 1 : body.getInt(),
                        type.arrayElementType().get());
            } else if (type instanceof TaggedFields) {
                skipTaggedFields();
            } else {
                Object value = Objects.requireNonNullElse(type.read(body), "");
                if (value instanceof String && nameHash == null) {
                    nameHash = value.hashCode();
                } else if (value instanceof Integer number && firstInteger == null) {
                    firstInteger = number;
                } else if (value instanceof Uuid && !value.equals(Uuid.ZERO_UUID)) {
                    idHash = value.hashCode();
                    topicIdCount++;
                }
            }
        }
        if (idHash != null) {
            return idHash + 31 * Objects.requireNonNullElse(nameHash, 0);
        }
        return nameHash != null ? nameHash : firstInteger;
    }

    private void readArray(int length, Type elementType) {
        boolean keyed = depth < keyedDepth && !elementType.equals(Type.INT32);
        finished = length > body.remaining()
                || (keyed && length > maxArrayLength)
                || (depth == 0 && Math.max(0, length) < minOuterLength);
        // For each slot, the number of probes that its entry took, or 0 if it is free.
        int[] probeCounts = new int[keyed && !finished ? 2 * Math.max(0, length) + 1 : 0];
        depth++;
        for (int index = 0; index < length && !finished; index++) {
            Integer hash = elementType instanceof Schema schema
                    ? readStruct(schema)
                    : Integer.valueOf(elementType.read(body).hashCode());
            if (keyed && hash != null) {
                insertHash(probeCounts, hash);
            }
        }
        depth--;
        addResizeCost(probeCounts);
    }

    private void insertHash(int[] probeCounts, int hash) {
        int slot = (hash & Integer.MAX_VALUE) % probeCounts.length;
        int probeCount = 1;
        while (probeCounts[slot] != 0) {
            slot = slot + 1 == probeCounts.length ? 0 : slot + 1;
            probeCount++;
        }
        probeCounts[slot] = probeCount;
        // A lower bound of the resize's cost, which ends the scan of a bad message early.
        addCost((long) probeCount * probeCount / 64);
    }

    private void addResizeCost(int[] probeCounts) {
        long clusterSize = 0;
        long clusterProbeCount = 0;
        for (int probeCount : probeCounts) {
            if (probeCount == 0) {
                addCost(clusterSize * clusterProbeCount);
                clusterSize = 0;
                clusterProbeCount = 0;
            } else {
                clusterSize++;
                clusterProbeCount += probeCount;
            }
        }
        addCost(clusterSize * clusterProbeCount);
    }

    private void addCost(long addedCost) {
        cost += addedCost;
        if (cost > MAX_COST || topicIdCount > MAX_TOPIC_ID_COUNT) {
            throw new InvalidRequestException(
                    "the request repeats a topic, partition or other key too often, or has over " + MAX_TOPIC_ID_COUNT
                            + " topic IDs or partitions of one topic");
        }
    }

    private void skipTaggedFields() {
        for (int remainingCount = ByteUtils.readUnsignedVarint(body); remainingCount > 0; remainingCount--) {
            var _ = ByteUtils.readUnsignedVarint(body);
            int sizeBytes = Objects.checkIndex(ByteUtils.readUnsignedVarint(body), body.remaining() + 1);
            body.position(body.position() + sizeBytes);
        }
    }
}
