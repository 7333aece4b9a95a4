package io.epochlog.replication.common;

import io.epochlog.metadata.BrokerIncarnation;

/** The other end of a replication session. */
public record PeerShard(BrokerIncarnation broker, int shardIndex) {}
