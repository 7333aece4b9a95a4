package io.epochlog.bench.client.stock;

import io.epochlog.bench.client.ClientProperties;
import io.epochlog.bench.client.ConsumerTask;
import io.epochlog.bench.client.RunContext;
import io.epochlog.bench.client.RunNames;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.StaleMemberEpochException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.jspecify.annotations.Nullable;

/** The poll loop of one {@link KafkaConsumer}. It commits periodically and before it gives up partitions. */
final class StockConsumer implements Runnable {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private final RunContext context;
    private final ConsumerTask task;
    private volatile boolean isStopping;

    StockConsumer(RunContext context, ConsumerTask task) {
        this.context = context;
        this.task = task;
    }

    void requestStop() {
        isStopping = true;
    }

    @Override
    public void run() {
        try {
            KafkaConsumer<ByteBuffer, ByteBuffer> consumer = new KafkaConsumer<>(
                    ClientProperties.createForConsumer(context, task.getGroupIndex(), task.getConsumerIndex()));
            try {
                pollUntilStopped(consumer);
            } finally {
                consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT)
                        .withGroupMembershipOperation(
                                task.shouldLeaveGroup()
                                        ? CloseOptions.GroupMembershipOperation.DEFAULT
                                        : CloseOptions.GroupMembershipOperation.REMAIN_IN_GROUP));
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            if (!isStopping) {
                context.errors().report("a consumer", e);
            }
        }
    }

    private void pollUntilStopped(KafkaConsumer<ByteBuffer, ByteBuffer> consumer) {
        String pattern = task.findSubscribedPattern();
        if (pattern == null) {
            consumer.subscribe(task.getSubscribedTopics(), new AssignmentListener(consumer));
        } else {
            consumer.subscribe(new SubscriptionPattern(pattern), new AssignmentListener(consumer));
        }
        long commitIntervalNanos = context.workload().clients().commitIntervalMs() * 1_000_000L;
        long nextCommitNanos = System.nanoTime() + commitIntervalNanos;
        while (!isStopping) {
            for (ConsumerRecord<ByteBuffer, ByteBuffer> record : consumer.poll(POLL_TIMEOUT)) {
                task.handleRecord(
                        getPartitionIndex(record.topic(), record.partition()),
                        record.offset(),
                        record.key(),
                        record.value());
            }
            if (System.nanoTime() - nextCommitNanos >= 0) {
                nextCommitNanos = System.nanoTime() + commitIntervalNanos;
                consumer.commitAsync(this::handleCommitResult);
            }
        }
    }

    private void handleCommitResult(Map<TopicPartition, OffsetAndMetadata> offsets, @Nullable Exception error) {
        if (error == null) {
            offsets.forEach(
                    (partition, offset) -> task.handleConfirmedCommit(getPartitionIndex(partition), offset.offset()));
        } else {
            handleCommitFailure(error);
        }
    }

    /** A commit may fail during a rebalance or failover; the next one supersedes it. */
    private void handleCommitFailure(Exception error) {
        boolean isTransient = error instanceof RetriableException
                || error instanceof CommitFailedException
                || error instanceof RebalanceInProgressException
                || error instanceof StaleMemberEpochException
                || error instanceof UnknownMemberIdException;
        if (!isTransient && !isStopping) {
            context.errors().report("an offset commit", error);
        }
    }

    private int getPartitionIndex(TopicPartition partition) {
        return getPartitionIndex(partition.topic(), partition.partition());
    }

    private int getPartitionIndex(String topicName, int partition) {
        return context.workload().topology().getPartitionIndex(RunNames.parseTopicIndex(topicName), partition);
    }

    private final class AssignmentListener implements ConsumerRebalanceListener {
        private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;

        AssignmentListener(KafkaConsumer<ByteBuffer, ByteBuffer> consumer) {
            this.consumer = consumer;
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            partitions.forEach(partition -> task.handleAssignment(getPartitionIndex(partition)));
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            try {
                consumer.commitSync(COMMIT_TIMEOUT);
            } catch (KafkaException e) {
                handleCommitFailure(e);
            }
            onPartitionsLost(partitions);
        }

        @Override
        public void onPartitionsLost(Collection<TopicPartition> partitions) {
            partitions.forEach(partition -> task.handleRevocation(getPartitionIndex(partition)));
        }
    }
}
