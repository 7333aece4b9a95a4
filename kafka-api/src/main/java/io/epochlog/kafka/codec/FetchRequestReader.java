package io.epochlog.kafka.codec;

import java.nio.ByteBuffer;

/** Reads every version of a Fetch request. It skips the fields that only Kafka's followers use. */
public final class FetchRequestReader extends RequestReader {
    static final short FIRST_VERSION_WITH_LOG_START = 5;
    static final short FIRST_VERSION_WITH_SESSIONS = 7;
    static final short FIRST_VERSION_WITH_RACKS = 11;
    static final short FIRST_FLEXIBLE_VERSION = 12;
    private static final short FIRST_VERSION_WITH_LEADER_EPOCH = 9;
    private static final short FIRST_VERSION_WITH_LAST_FETCHED_EPOCH = 12;
    private static final short LAST_VERSION_WITH_REPLICA_ID = 14;

    /** The replica's directory ID and high watermark. */
    private static final int[] PARTITION_TAG_SIZES = {2 * Long.BYTES, Long.BYTES};

    private int maxWaitMs;
    private int minBytes;
    private int maxBytes;
    private boolean readCommitted;
    private int sessionId;
    private int sessionEpoch;
    private int currentLeaderEpoch;
    private long fetchOffset;
    private int lastFetchedEpoch;
    private int partitionMaxBytes;
    private boolean readingForgottenTopics;

    public short getVersion() {
        return version;
    }

    public int getMaxWaitMs() {
        return maxWaitMs;
    }

    public int getMinBytes() {
        return minBytes;
    }

    public int getMaxBytes() {
        return maxBytes;
    }

    public boolean isReadCommitted() {
        return readCommitted;
    }

    public int getSessionId() {
        return sessionId;
    }

    public int getSessionEpoch() {
        return sessionEpoch;
    }

    public int getCurrentLeaderEpoch() {
        return currentLeaderEpoch;
    }

    public long getFetchOffset() {
        return fetchOffset;
    }

    public int getLastFetchedEpoch() {
        return lastFetchedEpoch;
    }

    public int getPartitionMaxBytes() {
        return partitionMaxBytes;
    }

    /** After the last topic, continues with the partitions that leave the session. They have only an index. */
    public void beginForgottenTopics() {
        readingForgottenTopics = true;
        if (version >= FIRST_VERSION_WITH_SESSIONS) {
            beginTopicArray();
        }
    }

    /** Moves past all topics, and returns the consumer's rack. It is empty if the request names none. */
    public String readRack() {
        skipTopics();
        if (!readingForgottenTopics) {
            beginForgottenTopics();
            skipTopics();
        }
        int length = version >= FIRST_VERSION_WITH_RACKS ? input.readStringLength() : 0;
        int position = input.getPosition();
        input.skipBytes(length);
        return length == 0 ? "" : input.getUtf8Text(position, length);
    }

    @Override
    public void rewindTopics() {
        readingForgottenTopics = false;
        super.rewindTopics();
    }

    @Override
    void readRequestFields(ByteBuffer body) {
        input.setFlexible(version >= FIRST_FLEXIBLE_VERSION);
        input.skipBytes(version <= LAST_VERSION_WITH_REPLICA_ID ? Integer.BYTES : 0);
        maxWaitMs = input.readInt();
        minBytes = input.readInt();
        maxBytes = input.readInt();
        readCommitted = input.readByte() != 0;
        sessionId = version >= FIRST_VERSION_WITH_SESSIONS ? input.readInt() : 0;
        sessionEpoch = version >= FIRST_VERSION_WITH_SESSIONS ? input.readInt() : -1;
    }

    @Override
    void readPartitionFields() {
        if (readingForgottenTopics) {
            return;
        }
        currentLeaderEpoch = version >= FIRST_VERSION_WITH_LEADER_EPOCH ? input.readInt() : -1;
        fetchOffset = input.readLong();
        lastFetchedEpoch = version >= FIRST_VERSION_WITH_LAST_FETCHED_EPOCH ? input.readInt() : -1;
        input.skipBytes(version >= FIRST_VERSION_WITH_LOG_START ? Long.BYTES : 0);
        partitionMaxBytes = input.readInt();
        input.skipTaggedFields(PARTITION_TAG_SIZES);
    }

    @Override
    void skipTrailingFields() {
        beginForgottenTopics();
        skipTopics();
        input.skipBytes(version >= FIRST_VERSION_WITH_RACKS ? input.readStringLength() : 0);
    }
}
