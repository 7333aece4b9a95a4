package io.epochlog.simulator.client;

import java.util.random.RandomGenerator;

/**
 * The ways in which stock producers differ.
 *
 * @param orderedRetries whether only the oldest unacknowledged batch is retried, as in Java, or each after its own backoff
 */
record ProducerBehavior(boolean orderedRetries, Numbering numbering) {
    /** How sequences continue after a final error. */
    enum Numbering {
        /** From 0 in the next epoch, unacknowledged batches included, as in Java and librdkafka. */
        RENUMBER,
        /** Unchanged, which leaves a gap, as in aiokafka. */
        SKIP,
        /** From a sequence that the same epoch has already used, as in sarama before 1.62.0. */
        REUSE
    }

    static ProducerBehavior drawBehavior(RandomGenerator random) {
        return new ProducerBehavior(
                random.nextBoolean(), Numbering.values()[random.nextInt(Numbering.values().length)]);
    }

    /** sarama's idempotent producer has one request in flight. */
    int getMaxInFlightCount() {
        return numbering == Numbering.REUSE ? 1 : 5;
    }
}
