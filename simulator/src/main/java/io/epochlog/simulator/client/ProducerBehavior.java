package io.epochlog.simulator.client;

import java.util.random.RandomGenerator;

/**
 * The ways in which stock producers and their applications differ.
 *
 * @param namesJavaClient whether it names the Java client, and like that sends nothing while a batch waits for its retry
 * @param orderedRetries whether only the oldest unacknowledged batch is retried, as in Java, or each after its own backoff
 * @param repeatsRecords whether the application sends some records several times, with one timestamp
 */
record ProducerBehavior(
        boolean namesJavaClient,
        boolean orderedRetries,
        Numbering numbering,
        Timestamps timestamps,
        boolean repeatsRecords) {
    /** How sequences continue after a final error. */
    enum Numbering {
        /** From 0 in the next epoch, unacknowledged batches included, as in Java and librdkafka. */
        RENUMBER,
        /** Unchanged, which leaves a gap, as in aiokafka. */
        SKIP,
        /** From a sequence that the same epoch has already used, as in sarama before 1.62.0. */
        REUSE,
        /** From the failed batch's sequence, in epoch 0, as in KafkaJS. Each retry has new timestamps. */
        ROLL_BACK
    }

    /** The timestamps that the application sets. */
    enum Timestamps {
        ASCENDING,
        UNORDERED,
        CONSTANT
    }

    /** Timestamps and equal records matter where batches are renumbered, and every stock client that does so retries in order. */
    static ProducerBehavior drawBehavior(RandomGenerator random) {
        int kindIndex = random.nextInt(8);
        if (kindIndex % 4 == 0) {
            Timestamps timestamps = Timestamps.values()[random.nextInt(Timestamps.values().length)];
            return new ProducerBehavior(kindIndex == 0, true, Numbering.RENUMBER, timestamps, random.nextBoolean());
        }
        return new ProducerBehavior(
                false,
                random.nextBoolean(),
                Numbering.values()[random.nextInt(Numbering.values().length)],
                Timestamps.ASCENDING,
                false);
    }

    /** The idempotent producers of sarama and KafkaJS have one request in flight. */
    int getMaxInFlightCount() {
        return numbering == Numbering.REUSE || numbering == Numbering.ROLL_BACK ? 1 : 5;
    }

    /** KafkaJS supports no version above 7. */
    int getProduceVersion() {
        return numbering == Numbering.ROLL_BACK ? 7 : 12;
    }

    /** librdkafka expires single records, and puts the others into new batches. */
    boolean expiresSingleRecords() {
        return orderedRetries && numbering == Numbering.RENUMBER;
    }
}
