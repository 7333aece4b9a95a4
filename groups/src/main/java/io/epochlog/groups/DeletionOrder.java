package io.epochlog.groups;

import io.epochlog.groups.api.GroupClient;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.TopicOffsets;
import io.epochlog.groups.partition.CoordinatorPartition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.PendingRequest;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.Errors;

/** Keeps a delayed DeleteGroups or OffsetDelete from removing commits that followed {@code confirmationNanos}. */
record DeletionOrder(long confirmationNanos) {
    /** Never sent to a client. */
    private static final Errors LATER_COMMIT = Errors.UNSTABLE_OFFSET_COMMIT;

    /** Runs {@code operation}, and once more if it meets a later commit and the client still waits. Call on the state thread. */
    static <T> void submitDeletion(
            CoordinatorPartitionRouter router,
            String groupId,
            GroupClient client,
            BiFunction<CoordinatorPartition, DeletionOrder, T> operation,
            Function<Errors, T> errorResponse,
            Consumer<T> callback) {
        Consumer<Runnable> attempt = onLaterCommit -> {
            DeletionOrder order = new DeletionOrder(client.getConfirmationNanos());
            router.submitRequest(
                    groupId,
                    new PendingRequest<Runnable>(
                            (coordinatorPartition, reply) -> {
                                T response = operation.apply(coordinatorPartition, order);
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
    void checkRemoval(CoordinatorPartition coordinatorPartition, TopicOffsets offsets) {
        checkCommitTime(coordinatorPartition, offsets.getLastCommitNanos());
    }

    /** Like {@link #checkRemoval}, for only some partitions of each topic. */
    void checkPartitionRemovals(CoordinatorPartition coordinatorPartition, List<OffsetChange> removals) {
        long lastCommitNanos = Long.MIN_VALUE;
        for (OffsetChange removal : removals) {
            TopicOffsets topic = Objects.requireNonNull(
                    coordinatorPartition.getOffsets().findTopic(removal.groupId(), removal.topicName()));
            List<Integer> indexes = removal.offsets().stream()
                    .map(CommittedOffset::partitionIndex)
                    .toList();
            lastCommitNanos = Math.max(
                    lastCommitNanos, coordinatorPartition.getCommitTimes().trackPartitions(topic, indexes));
        }
        if (!removals.isEmpty()) {
            checkCommitTime(coordinatorPartition, lastCommitNanos);
        }
    }

    /** Like {@link #checkRemoval}, for those offsets of the group's open transactions that are in {@code topicNames}. */
    void checkPendingRemoval(CoordinatorPartition coordinatorPartition, String groupId, Predicate<String> topicNames) {
        if (coordinatorPartition.getTables().pendingOffsets().getValues().stream()
                .anyMatch(pending -> pending.groupId().equals(groupId) && topicNames.test(pending.topicName()))) {
            checkCommitTime(
                    coordinatorPartition, coordinatorPartition.getTransactions().getLastPendingCommitNanos());
        }
    }

    private void checkCommitTime(CoordinatorPartition coordinatorPartition, long commitNanos) {
        if (Math.max(coordinatorPartition.getLoadNanos(), commitNanos) > confirmationNanos) {
            throw LATER_COMMIT.exception();
        }
    }
}
