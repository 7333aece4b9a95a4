package io.epochlog.kafka.codec;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A flyweight over the topics and partitions of a Produce or Fetch request: it iterates over the request's bytes, and
 * allocates nothing. Malformed input throws {@link InvalidRequestException}. Reusable, by one thread at a time.
 */
public abstract class RequestReader {
    static final short FIRST_VERSION_WITH_TOPIC_IDS = 13;

    final ProtocolInput input = new ProtocolInput();
    short version;

    private int bodyPosition;
    private int topicsPosition;
    private int remainingTopicCount;
    private int remainingPartitionCount;
    private boolean insideTopic;
    private long idHighBits;
    private long idLowBits;
    private int namePosition;
    private int nameLength;
    private @Nullable TopicKey topicKey;
    private int partitionIndex;

    RequestReader() {}

    /** Reads the fields before the topics. The request lies between the position and the limit of the heap buffer {@code body}. */
    public final void openRequest(ByteBuffer body, short requestVersion) {
        version = requestVersion;
        input.openBuffer(body);
        bodyPosition = input.getPosition();
        readRequestFields(body);
        topicsPosition = input.getPosition();
        rewindTopics();
    }

    /** Returns a copy of what {@link #openRequest} got. */
    public final ByteBuffer copyBody() {
        return input.copyFrom(bodyPosition);
    }

    /** Moves back to before the first topic. */
    public void rewindTopics() {
        input.setPosition(topicsPosition);
        beginTopicArray();
    }

    /** Moves to the next topic, past any unread partitions, and returns whether there is one. */
    public final boolean readNextTopic() {
        if (insideTopic) {
            while (remainingPartitionCount > 0) {
                readNextPartition();
            }
            input.skipTaggedFields();
        }
        insideTopic = remainingTopicCount > 0;
        if (insideTopic) {
            remainingTopicCount--;
            readTopicKey();
            remainingPartitionCount = input.readArrayLength();
        }
        return insideTopic;
    }

    /** Moves to the topic's next partition, and returns whether there is one. */
    public final boolean readNextPartition() {
        if (remainingPartitionCount == 0) {
            return false;
        }
        remainingPartitionCount--;
        partitionIndex = input.readInt();
        readPartitionFields();
        return true;
    }

    /** Reads the rest of the request, which shows that it is well-formed. */
    public final void skipToEnd() {
        skipTopics();
        skipTrailingFields();
        input.skipTaggedFields();
    }

    /** Allocates the key, once per topic. */
    public final TopicKey getTopicKey() {
        if (topicKey == null) {
            topicKey = new TopicKey(idHighBits, idLowBits, input.getText(namePosition, nameLength));
        }
        return topicKey;
    }

    public final boolean matchesTopic(TopicKey key) {
        return key.idLowBits() == idLowBits
                && key.idHighBits() == idHighBits
                && input.matchesText(namePosition, nameLength, key.name());
    }

    /** Returns a value that is equal for equal topic keys. */
    public final int computeTopicHash() {
        return Long.hashCode(idHighBits ^ idLowBits) + input.computeHash(namePosition, nameLength);
    }

    public final int getRemainingPartitionCount() {
        return remainingPartitionCount;
    }

    public final int getPartitionIndex() {
        return partitionIndex;
    }

    abstract void readRequestFields(ByteBuffer body);

    /** Reads what follows the partition's index. */
    abstract void readPartitionFields();

    /** Skips what lies between the topics and the request's tagged fields. */
    abstract void skipTrailingFields();

    final void beginTopicArray() {
        insideTopic = false;
        remainingPartitionCount = 0;
        remainingTopicCount = input.readArrayLength();
    }

    final void skipTopics() {
        while (insideTopic || remainingTopicCount > 0) {
            readNextTopic();
        }
    }

    public final boolean usesTopicIds() {
        return version >= FIRST_VERSION_WITH_TOPIC_IDS;
    }

    private void readTopicKey() {
        topicKey = null;
        boolean hasId = usesTopicIds();
        idHighBits = hasId ? input.readLong() : 0;
        idLowBits = hasId ? input.readLong() : 0;
        nameLength = hasId ? 0 : input.readStringLength();
        namePosition = input.getPosition();
        input.skipBytes(nameLength);
    }
}
