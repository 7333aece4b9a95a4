package io.epochlog.kafka.operator;

/** A client whose batches a broker has refused with a final error. {@code reason} names the limit or the remedy. */
public record RefusedProducer(String client, String topic, String reason) {}
