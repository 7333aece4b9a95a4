package io.epochlog.groups;

import io.epochlog.groups.offsets.TopicOffsets;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;

/** Keeps a delayed DeleteGroups or OffsetDelete from removing commits that followed {@code confirmationNanos}. */
record DeletionOrder(long confirmationNanos) {
    /** Never sent to a client. */
    private static final Errors LATER_COMMIT = Errors.UNSTABLE_OFFSET_COMMIT;

    /** Runs {@code operation}, and once more if it meets a later commit and the client still waits. Call on the state thread. */
    static <T> void submitDeletion(
            ShardRouter router,
            String groupId,
            GroupClient client,
            BiFunction<Shard, DeletionOrder, T> operation,
            Function<Errors, T> errorResponse,
            Consumer<T> callback) {
        Consumer<Runnable> attempt = onLaterCommit -> {
            DeletionOrder order = new DeletionOrder(client.getConfirmationNanos());
            router.submitRequest(
                    groupId,
                    new PendingRequest<Runnable>(
                            (shard, reply) -> {
                                T response = operation.apply(shard, order);
                                reply.complete(() -> callback.accept(response));
                            },
                            error -> error.is(LATER_COMMIT)
                                    ? onLaterCommit
                                    : () -> callback.accept(errorResponse.apply(error.error())),
                            Runnable::run));
        };
        Runnable refusal = () -> callback.accept(errorResponse.apply(Errors.COORDINATOR_LOAD_IN_PROGRESS));
        attempt.accept(() -> client.confirmRequest(confirmed -> {
            if (confirmed) {
                attempt.accept(refusal);
            } else {
                refusal.run();
            }
        }));
    }

    /** Must precede the operation's first change. Loaded offsets count as committed at the load. Call on the group thread. */
    void checkRemoval(Shard shard, TopicOffsets offsets) {
        if (Math.max(shard.getLoadNanos(), offsets.getLastCommitNanos()) > confirmationNanos) {
            throw LATER_COMMIT.exception();
        }
    }
}
