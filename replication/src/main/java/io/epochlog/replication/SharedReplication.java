package io.epochlog.replication;

import io.epochlog.replication.call.ShardCalls;
import io.epochlog.replication.common.LogHolders;
import io.epochlog.replication.common.ShardActivities;
import io.epochlog.replication.repair.SiblingStores;
import io.epochlog.replication.retention.RetentionReply;
import io.epochlog.replication.retention.RetentionRequest;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionRequest;

/** What the {@link ReplicaManager}s of a broker's shards share. Thread-safe. */
public final class SharedReplication {
    final LogHolders logHolders = new LogHolders();
    private final SiblingStores siblingStores = new SiblingStores(logHolders);
    final ShardActivities activities = new ShardActivities();
    final ShardCalls<TransactionRequest, TransactionReply> transactionCalls = new ShardCalls<>();
    final ShardCalls<RetentionRequest, RetentionReply> retentionCalls = new ShardCalls<>();

    public SiblingStores getSiblingStores() {
        return siblingStores;
    }
}
