package io.epochlog.kafka.client;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;

/**
 * Limits the Metadata requests that one librdkafka connection's failed validations cause. That client validates each
 * partition separately, and requests the topic's whole metadata for each leadership error: after a few leader changes it
 * parses thousands of responses before it reads again. It retries REQUEST_TIMED_OUT after the same delay without a refresh.
 * Confined to the state thread.
 */
public final class RefreshLimiter {
    private static final Set<Errors> REFRESH_ERRORS = EnumSet.of(
            Errors.NOT_LEADER_OR_FOLLOWER,
            Errors.FENCED_LEADER_EPOCH,
            Errors.UNKNOWN_LEADER_EPOCH,
            Errors.OFFSET_NOT_AVAILABLE);

    /** Half of the client's retry delay, so that each round of retries causes a refresh. */
    private static final long INTERVAL_MS = 250;

    /** The errors of further topics are not limited. */
    private static final int MAX_TOPIC_COUNT = 64;

    private final Set<String> refreshedTopics = new HashSet<>();

    private long intervalEndMs = Long.MIN_VALUE;

    /** Keeps the first leadership error of each topic and interval, and replaces the others. */
    public void limitErrors(OffsetForLeaderEpochResponseData response, long nowMs) {
        if (nowMs >= intervalEndMs) {
            intervalEndMs = nowMs + INTERVAL_MS;
            refreshedTopics.clear();
        }
        for (OffsetForLeaderTopicResult topic : response.topics()) {
            for (OffsetForLeaderEpochResponseData.EpochEndOffset partition : topic.partitions()) {
                if (REFRESH_ERRORS.contains(Errors.forCode(partition.errorCode()))
                        && !tryRecordRefresh(topic.topic())) {
                    partition.setErrorCode(Errors.REQUEST_TIMED_OUT.code());
                }
            }
        }
    }

    private boolean tryRecordRefresh(String topicName) {
        return refreshedTopics.size() < MAX_TOPIC_COUNT
                ? refreshedTopics.add(topicName)
                : !refreshedTopics.contains(topicName);
    }
}
