package io.epochlog.kafka.session;

import io.epochlog.storage.TimestampEvidence;
import java.util.regex.Pattern;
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

    /** kafka-python states its software name only on its first connection. This is its default client ID. */
    private static final Pattern CLIENT_ID = Pattern.compile("kafka-python-producer-\\d+");

    /** KafkaJS, which ends at version 7, retries on the same connection after a timeout. */
    private static final int MIN_TRACKED_PRODUCE_VERSION = 9;

    private static final int MAX_BATCH_COUNT = 64;

    /** The latest batches without a result, oldest first. */
    private final Deque<ReceivedBatch> batches = new ArrayDeque<>(0);

    private boolean knownSoftware;
    private boolean knownClientId;
    private boolean apiVersionsReceived;

    /** A batch of producer epoch 0. */
    public record ReceivedBatch(PartitionId partitionId, long producerId, int firstSequence, int checksum) {}

    void setSoftwareName(String name) {
        apiVersionsReceived = true;
        knownSoftware |= SOFTWARE_NAMES.contains(name);
    }

    void setClientId(@Nullable String clientId) {
        knownClientId = clientId != null && CLIENT_ID.matcher(clientId).matches();
    }

    /** Returns whether batches can be evidence. Like kafka-python, platformatic-kafka sends no ApiVersions on later connections. */
    public boolean isTracked(short produceVersion) {
        return produceVersion >= MIN_TRACKED_PRODUCE_VERSION && !apiVersionsReceived;
    }

    public void addBatch(ReceivedBatch batch) {
        if (batches.size() == MAX_BATCH_COUNT) {
            batches.removeFirst();
        }
        batches.addLast(batch);
    }

    public void removeBatch(ReceivedBatch batch) {
        batches.removeFirstOccurrence(batch);
    }

    /** Returns whether a batch with other bytes is in progress under the same sequence. */
    public boolean hasConcurrentBatch(ReceivedBatch batch) {
        return batches.stream()
                .anyMatch(other -> other.firstSequence() == batch.firstSequence()
                        && other.checksum() != batch.checksum()
                        && other.producerId() == batch.producerId()
                        && other.partitionId().equals(batch.partitionId()));
    }

    /** {@code concurrent} is the result of {@link #hasConcurrentBatch} at the batch's arrival. */
    public TimestampEvidence getEvidence(boolean concurrent) {
        if (knownSoftware) {
            return TimestampEvidence.DECLARED;
        }
        return knownClientId || concurrent ? TimestampEvidence.PRESUMED : TimestampEvidence.NONE;
    }
}
