package io.epochlog.kafka.codec;

import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a Produce or Fetch response, with its length prefix and header, straight into the output buffer. Adjacent
 * results of one topic share a topic entry. Reusable, by one thread at a time.
 *
 * @param <R> the result of one partition
 */
public abstract class ResponseWriter<R extends PartitionResult> {
    static final int MAX_BYTES_PER_CHARACTER = 3;

    /** Bounds the fixed-size fields of the response, and those of one partition with its topic and its leader. */
    private static final int MAX_FIXED_BYTES = 128;

    private static final int NODE_ENDPOINTS_TAG = 0;

    ByteBuffer output = ByteBuffer.allocate(0);
    short version;
    boolean flexible;

    private final short firstFlexibleVersion;
    private final short firstVersionWithLeaders;
    private final Map<Integer, CurrentLeader> leadersByBrokerId = new LinkedHashMap<>();

    ResponseWriter(short firstFlexibleVersion, short firstVersionWithLeaders) {
        this.firstFlexibleVersion = firstFlexibleVersion;
        this.firstVersionWithLeaders = firstVersionWithLeaders;
    }

    /** Returns an upper bound of what {@link #writeResponse} writes, or {@link Integer#MAX_VALUE} if that is larger. */
    public final int computeMaxSizeBytes(List<? extends R> results, int resultCount) {
        long sizeBytes = MAX_FIXED_BYTES;
        for (int index = 0; index < resultCount; index = findTopicEnd(results, resultCount, index)) {
            sizeBytes += results.get(index).topicKey.name().length();
        }
        for (int index = 0; index < resultCount; index++) {
            R result = results.get(index);
            sizeBytes += MAX_FIXED_BYTES + computeMaxVariableBytes(result);
            if (result.currentLeader != null) {
                sizeBytes += computeMaxTextBytes(result.currentLeader);
            }
        }
        return (int) Math.min(sizeBytes, Integer.MAX_VALUE);
    }

    /** Writes a response of the first {@code resultCount} results at the position of {@code target}. */
    public final void writeResponse(
            ByteBuffer target, int correlationId, short responseVersion, List<? extends R> results, int resultCount) {
        output = target;
        version = responseVersion;
        flexible = version >= firstFlexibleVersion;
        leadersByBrokerId.clear();
        int startPosition = target.position();
        target.putInt(0).putInt(correlationId);
        writeTaggedFieldCount(0);
        writeLeadingFields();
        writeTopics(results, resultCount);
        writeTrailingFields();
        writeTaggedFieldCount(leadersByBrokerId.isEmpty() ? 0 : 1);
        if (!leadersByBrokerId.isEmpty()) {
            writeNodeEndpoints();
        }
        target.putInt(startPosition, target.position() - startPosition - Integer.BYTES);
    }

    abstract int computeMaxVariableBytes(R result);

    /** Writes what precedes the topics. */
    abstract void writeLeadingFields();

    /** Writes what follows the partition's index and error code, including its tagged fields. */
    abstract void writePartitionFields(R result);

    /** Writes what lies between the topics and the response's tagged fields. */
    abstract void writeTrailingFields();

    /** Returns null also if the version cannot name a leader's endpoint. */
    final @Nullable CurrentLeader findCurrentLeader(R result) {
        return version >= firstVersionWithLeaders ? result.currentLeader : null;
    }

    final void writeCurrentLeader(int tag, CurrentLeader leader) {
        writeTaggedFieldHeader(tag, 2 * Integer.BYTES + 1);
        output.putInt(leader.brokerId()).putInt(leader.epoch());
        writeTaggedFieldCount(0);
        leadersByBrokerId.putIfAbsent(leader.brokerId(), leader);
    }

    final void writeTaggedFieldCount(int count) {
        if (flexible) {
            output.put((byte) count);
        }
    }

    final void writeTaggedFieldHeader(int tag, int sizeBytes) {
        output.put((byte) tag);
        ByteUtils.writeUnsignedVarint(sizeBytes, output);
    }

    /** Writes the length of an array or a byte field. */
    final void writeLength(int length) {
        if (flexible) {
            ByteUtils.writeUnsignedVarint(length + 1, output);
        } else {
            output.putInt(length);
        }
    }

    final void writeString(@Nullable String text, Charset charset) {
        byte[] bytes = text == null ? null : text.getBytes(charset);
        int length = bytes == null ? -1 : bytes.length;
        if (flexible) {
            writeLength(length);
        } else {
            output.putShort((short) length);
        }
        if (bytes != null) {
            output.put(bytes);
        }
    }

    private void writeTopics(List<? extends R> results, int resultCount) {
        int topicCount = 0;
        for (int index = 0; index < resultCount; index = findTopicEnd(results, resultCount, index)) {
            topicCount++;
        }
        writeLength(topicCount);
        for (int index = 0; index < resultCount; ) {
            int endIndex = findTopicEnd(results, resultCount, index);
            writeTopicKey(results.get(index).topicKey);
            writeLength(endIndex - index);
            while (index < endIndex) {
                R result = results.get(index++);
                output.putInt(result.partitionIndex).putShort(result.errorCode);
                writePartitionFields(result);
            }
            writeTaggedFieldCount(0);
        }
    }

    private int findTopicEnd(List<? extends R> results, int resultCount, int startIndex) {
        int endIndex = startIndex + 1;
        while (endIndex < resultCount && results.get(endIndex).topicKey.equals(results.get(startIndex).topicKey)) {
            endIndex++;
        }
        return endIndex;
    }

    private void writeTopicKey(TopicKey key) {
        if (version >= RequestReader.FIRST_VERSION_WITH_TOPIC_IDS) {
            output.putLong(key.idHighBits()).putLong(key.idLowBits());
        } else {
            writeString(key.name(), StandardCharsets.ISO_8859_1);
        }
    }

    /** A tagged field's size precedes it, so the content is first encoded into a buffer of its own. */
    private void writeNodeEndpoints() {
        ByteBuffer target = output;
        ByteBuffer content = ByteBuffer.allocate(leadersByBrokerId.values().stream()
                .mapToInt(leader -> MAX_FIXED_BYTES + computeMaxTextBytes(leader))
                .sum());
        output = content;
        writeLength(leadersByBrokerId.size());
        for (CurrentLeader leader : leadersByBrokerId.values()) {
            output.putInt(leader.brokerId());
            writeString(leader.endpoint().host(), StandardCharsets.UTF_8);
            output.putInt(leader.endpoint().port());
            writeString(leader.rack(), StandardCharsets.UTF_8);
            writeTaggedFieldCount(0);
        }
        output = target;
        writeTaggedFieldHeader(NODE_ENDPOINTS_TAG, content.position());
        target.put(content.flip());
    }

    private static int computeMaxTextBytes(CurrentLeader leader) {
        return MAX_BYTES_PER_CHARACTER
                * (leader.endpoint().host().length()
                        + Objects.requireNonNullElse(leader.rack(), "").length());
    }
}
