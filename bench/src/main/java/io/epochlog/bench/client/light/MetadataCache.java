package io.epochlog.bench.client.light;

import io.epochlog.bench.client.RunNames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Decodes Metadata responses, and lets the clients share each topic's leaders while they are equal. Kafka's codec creates
 * about 15 objects per partition; with hundreds of clients on one event loop, a refresh of 40,000 partitions would stall
 * all of them for seconds. Thread-safe.
 */
final class MetadataCache {
    private static final short FIRST_VERSION_WITH_TOPIC_IDS = 10;

    private final Map<Uuid, DecodedTopic> latestByTopicId = new ConcurrentHashMap<>();

    private record DecodedTopic(ByteBuffer encodedPartitions, TopicLeaders leaders) {}

    MetadataSnapshot decodeResponse(ByteBuffer body, short version) {
        if (version < FIRST_VERSION_WITH_TOPIC_IDS) {
            throw new UnsupportedVersionException("Metadata version=" + version + " has no topic IDs");
        }
        skipBytes(body, Integer.BYTES); // ThrottleTimeMs
        List<Node> brokers = new ArrayList<>();
        for (int count = readLength(body); count > 0; count--) {
            brokers.add(new Node(body.getInt(), readString(body), body.getInt()));
            readString(body); // Rack
            skipTaggedFields(body);
        }
        readString(body); // ClusterId
        skipBytes(body, Integer.BYTES); // ControllerId
        Map<Integer, TopicLeaders> topicsByIndex = new HashMap<>();
        for (int count = readLength(body); count > 0; count--) {
            Errors error = Errors.forCode(body.getShort());
            String name = readString(body);
            Uuid topicId = new Uuid(body.getLong(), body.getLong());
            skipBytes(body, Byte.BYTES); // IsInternal
            TopicLeaders leaders =
                    error == Errors.NONE ? readSharedPartitions(body, topicId) : readPartitions(body, topicId);
            skipBytes(body, Integer.BYTES); // TopicAuthorizedOperations
            skipTaggedFields(body);
            if (error == Errors.NONE) {
                topicsByIndex.put(RunNames.parseTopicIndex(name), leaders);
            } else {
                RequestErrors.requireRetriable("Metadata", error);
            }
        }
        return new MetadataSnapshot(brokers, topicsByIndex);
    }

    /** Skips partitions whose bytes equal those of the topic's latest response. */
    private TopicLeaders readSharedPartitions(ByteBuffer body, Uuid topicId) {
        DecodedTopic latest = latestByTopicId.get(topicId);
        if (latest != null
                && body.mismatch(latest.encodedPartitions())
                        == latest.encodedPartitions().remaining()) {
            skipBytes(body, latest.encodedPartitions().remaining());
            return latest.leaders();
        }
        int startPosition = body.position();
        TopicLeaders leaders = readPartitions(body, topicId);
        byte[] encoded = new byte[body.position() - startPosition];
        body.get(startPosition, encoded);
        latestByTopicId.put(topicId, new DecodedTopic(ByteBuffer.wrap(encoded), leaders));
        return leaders;
    }

    private static TopicLeaders readPartitions(ByteBuffer body, Uuid topicId) {
        TopicLeaders leaders = new TopicLeaders(topicId, readLength(body));
        for (int count = leaders.leaderIds.length; count > 0; count--) {
            short errorCode = body.getShort();
            leaders.hasPartitionError |=
                    errorCode != 0 && Errors.forCode(errorCode).exception() instanceof InvalidMetadataException;
            int partitionIndex = body.getInt();
            leaders.leaderIds[partitionIndex] = body.getInt();
            leaders.leaderEpochs[partitionIndex] = body.getInt();
            skipBytes(body, Integer.BYTES * readLength(body)); // ReplicaNodes
            skipBytes(body, Integer.BYTES * readLength(body)); // IsrNodes
            skipBytes(body, Integer.BYTES * readLength(body)); // OfflineReplicas
            skipTaggedFields(body);
        }
        return leaders;
    }

    /** Reads the length of a compact array or string; null counts as empty. */
    private static int readLength(ByteBuffer body) {
        return Math.max(0, ByteUtils.readUnsignedVarint(body) - 1);
    }

    private static String readString(ByteBuffer body) {
        int length = readLength(body);
        String text = Utils.utf8(body, length);
        skipBytes(body, length);
        return text;
    }

    private static void skipTaggedFields(ByteBuffer body) {
        for (int count = ByteUtils.readUnsignedVarint(body); count > 0; count--) {
            ByteUtils.readUnsignedVarint(body);
            skipBytes(body, ByteUtils.readUnsignedVarint(body));
        }
    }

    private static void skipBytes(ByteBuffer body, int byteCount) {
        body.position(body.position() + byteCount);
    }
}
