# A transaction's batch was stored twice after its first batch had expired

**Found by** seed 83000121, in a review of tiered storage, which is not its cause.

**Cause.** Retention deleted the first batch of an open transaction, and a replica was rebuilt above it. As leader, that replica saw the transaction begin at its second batch.
It took the retried first batch for one of an earlier transaction and appended it, after which the retried second batch had the next sequence and was appended again.

**Fix.** A stored batch that precedes every transactional batch which the leader has had no longer counts as outside the transaction. With an epoch per transaction (KIP-890) it is acknowledged; otherwise it fails, and the client aborts.
Failing in both cases was tried first, and the simulator refused that as a needless error. So was the rule for every batch below the log start, which failed seed 68 of the first 102.

**Open.** The simulator's transactional checker accepts no `INVALID_RECORD`, so a seed that reaches this case without KIP-890 fails with a refusal. `TransactionPartitionHazardsTest` has both cases.
