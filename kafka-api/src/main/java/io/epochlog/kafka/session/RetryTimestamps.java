package io.epochlog.kafka.session;

import io.epochlog.metadata.PartitionId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The evidence of one connection that a batch of producer epoch 0 is no retry with new timestamps, as KafkaJS and sarama send
 * them. docs/producers.md has the rules. Confined to the state thread.
 */
public final class RetryTimestamps {
    /** These clients reuse sequences, and keep the timestamps of every retry. */
    private static final Set<String> SOFTWARE_NAMES = Set.of("kafka-python", "platformatic-kafka");

    /** kafka-python states its software name only on its first connection. */
    private static final String CLIENT_ID_PREFIX = "kafka-python";

    /** KafkaJS, which ends at version 7, retries on the same connection after a timeout or an error of another partition. */
    private static final int MIN_TRACKED_PRODUCE_VERSION = 9;

    private static final int MAX_BATCH_COUNT = 64;

    /** The latest batches that have not failed, oldest first. */
    private final Deque<ReceivedBatch> batches = new ArrayDeque<>(0);

    private boolean knownSoftware;

    /** A batch of producer epoch 0. */
    public record ReceivedBatch(PartitionId partitionId, long producerId, int firstSequence, int checksum) {}

    void setSoftwareName(String name) {
        knownSoftware |= SOFTWARE_NAMES.contains(name);
    }

    void setClientId(@Nullable String clientId) {
        knownSoftware |= clientId != null && clientId.startsWith(CLIENT_ID_PREFIX);
    }

    /** Returns whether the batches of {@code exchange} can be evidence. Java and librdkafka never reuse a sequence. */
    public static boolean isTracked(Exchange exchange) {
        return exchange.getVersion() >= MIN_TRACKED_PRODUCE_VERSION
                && !exchange.getSession().isJavaClient()
                && !exchange.getSession().isLibrdkafkaClient();
    }

    public void addBatch(ReceivedBatch batch) {
        if (batches.size() == MAX_BATCH_COUNT) {
            batches.removeFirst();
        }
        batches.addLast(batch);
    }

    public void removeFailedBatch(ReceivedBatch batch) {
        batches.removeIf(batch::equals);
    }

    /** Returns whether a stored record with other timestamps cannot be the original of {@code batch}, which is null if untracked. */
    public boolean keepsTimestamps(@Nullable ReceivedBatch batch) {
        // Without an error, no client retries on the same connection. Another batch under one sequence is then a reuse.
        return knownSoftware
                || (batch != null
                        && batches.stream()
                                .anyMatch(other -> other.checksum() != batch.checksum()
                                        && other.firstSequence() == batch.firstSequence()
                                        && other.producerId() == batch.producerId()
                                        && other.partitionId().equals(batch.partitionId())));
    }
}
