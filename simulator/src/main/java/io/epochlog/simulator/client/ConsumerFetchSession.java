package io.epochlog.simulator.client;

import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.jspecify.annotations.Nullable;

/** The client side of a fetch session for one partition. Like the Java client, it omits a position that has not changed. */
final class ConsumerFetchSession {
    private int brokerId = -1;
    private int sessionId;
    private int nextEpoch;
    private FetchRequestData.@Nullable FetchPartition sentPosition;

    /** Turns the full {@code request} into one that opens or continues a session with {@code leaderId}. */
    void adaptRequest(FetchRequestData request, int leaderId) {
        if (leaderId != brokerId || sessionId == 0) {
            brokerId = leaderId;
            sessionId = 0;
            nextEpoch = 0;
        }
        FetchRequestData.FetchPartition position =
                request.topics().getFirst().partitions().getFirst().duplicate().setPartitionMaxBytes(0);
        if (nextEpoch > 0 && position.equals(sentPosition)) {
            request.setTopics(List.of());
        }
        sentPosition = position;
        request.setSessionId(sessionId).setSessionEpoch(nextEpoch++);
    }

    /** {@code response} is null after a disconnect. A refusal has no session ID. */
    void handleResponse(@Nullable FetchResponseData response) {
        sessionId = response == null ? 0 : response.sessionId();
    }
}
