package io.epochlog.kafka.client;

import java.util.List;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;

/**
 * Makes librdkafka repeat an OffsetFetch that has failed temporarily. Once its assignment has changed since the first attempt, it
 * retries no request, and only queues each partition with {@code UNSTABLE_OFFSET_COMMIT} again, at the response's offset. With -1 it
 * would apply {@code auto.offset.reset}, and a partition that the response omits would block all its later offset queries.
 */
public final class OffsetFetchRetries {
    /** The first version whose clients know {@code UNSTABLE_OFFSET_COMMIT}. */
    public static final short MIN_VERSION = 7;

    /** {@code RD_KAFKA_OFFSET_STORED}: start at the committed offset. */
    private static final long STORED_OFFSET = -1_000;

    private static final short UNSTABLE_CODE = Errors.UNSTABLE_OFFSET_COMMIT.code();

    private static final List<Errors> TEMPORARY_ERRORS =
            List.of(Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.COORDINATOR_NOT_AVAILABLE, Errors.NOT_COORDINATOR);

    private OffsetFetchRetries() {}

    /** Keeps the group's error in {@code response}, which admin clients report. */
    public static void adaptResponse(short version, OffsetFetchRequestData request, OffsetFetchResponseData response) {
        if (version >= OffsetFetchRequest.BATCH_MIN_VERSION) {
            // librdkafka names one group in each request.
            if (request.groups().size() == 1 && response.groups().size() == 1) {
                adaptGroup(request.groups().getFirst(), response.groups().getFirst());
            }
        } else if (version >= MIN_VERSION) {
            adaptUnbatchedResponse(request, response);
        }
    }

    private static void adaptGroup(OffsetFetchRequestGroup request, OffsetFetchResponseGroup response) {
        if (isTemporary(response.errorCode()) && request.topics() != null) {
            response.setTopics(request.topics().stream()
                    .map(topic -> new OffsetFetchResponseTopics()
                            .setName(topic.name())
                            .setTopicId(topic.topicId())
                            .setPartitions(topic.partitionIndexes().stream()
                                    .map(index -> new OffsetFetchResponsePartitions()
                                            .setPartitionIndex(index)
                                            .setErrorCode(UNSTABLE_CODE))
                                    .toList()))
                    .toList());
        }
        response.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(partition -> partition.errorCode() == UNSTABLE_CODE)
                .forEach(partition -> partition.setCommittedOffset(STORED_OFFSET));
    }

    private static void adaptUnbatchedResponse(OffsetFetchRequestData request, OffsetFetchResponseData response) {
        if (isTemporary(response.errorCode()) && request.topics() != null) {
            response.setTopics(request.topics().stream()
                    .map(topic -> new OffsetFetchResponseTopic()
                            .setName(topic.name())
                            .setPartitions(topic.partitionIndexes().stream()
                                    .map(index -> new OffsetFetchResponsePartition()
                                            .setPartitionIndex(index)
                                            .setErrorCode(UNSTABLE_CODE))
                                    .toList()))
                    .toList());
        }
        response.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(partition -> partition.errorCode() == UNSTABLE_CODE)
                .forEach(partition -> partition.setCommittedOffset(STORED_OFFSET));
    }

    private static boolean isTemporary(short errorCode) {
        return TEMPORARY_ERRORS.contains(Errors.forCode(errorCode));
    }
}
