package io.epochlog.kafka.produce;

import io.epochlog.kafka.codec.ProduceResponseWriter;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.runtime.Metrics;

/** What the Produce requests of one shard share. Only that shard's thread may use the components. */
record ProduceShard(
        BrokerContext context,
        TopicCache topics,
        RetryOrder retryOrder,
        ProducerIdOwnership ownership,
        ProduceResponseWriter writer,
        Metrics.Counter forwardedBatches) {}
