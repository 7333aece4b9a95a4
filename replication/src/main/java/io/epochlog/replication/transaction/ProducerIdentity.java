package io.epochlog.replication.transaction;

/** One instance of a transactional producer. In version 2 of Kafka's transaction protocol, each transaction has its own. */
public record ProducerIdentity(long producerId, int epoch) {}
