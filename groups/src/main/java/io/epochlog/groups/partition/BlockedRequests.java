package io.epochlog.groups.partition;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * The JoinGroup and SyncGroup requests that wait for a rebalance. Kafka keeps only a member's latest request of each kind
 * and never answers the one that a retry replaces; this class does. Confined to the group thread.
 */
public final class BlockedRequests {
    private final Map<MemberRequest, CompletableFuture<?>> replies = new HashMap<>();

    private record MemberRequest(short apiId, String groupId, String memberId) {}

    public void trackRequest(ApiKeys api, String groupId, String memberId, CompletableFuture<?> reply) {
        if (reply.isDone() || memberId.isEmpty()) {
            return;
        }
        MemberRequest key = new MemberRequest(api.id, groupId, memberId);
        CompletableFuture<?> replaced = replies.put(key, reply);
        var _ = reply.whenComplete((_, _) -> replies.remove(key, reply));
        if (replaced != null) {
            replaced.completeExceptionally(Errors.REBALANCE_IN_PROGRESS.exception());
        }
    }
}
