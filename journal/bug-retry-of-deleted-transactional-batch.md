# A transaction's batch was stored twice after its first batch had expired

**Found by** seed 83000121, in a review of tiered storage, which is not its cause.

**Cause.** Retention deleted the first batch of an open transaction, and a replica was rebuilt above it. As leader, that replica saw the transaction begin at its second batch.
It took the retried first batch for one of an earlier transaction and appended it, after which the retried second batch had the next sequence and was appended again.

Without KIP-890, the same request is also the repetition of an aborted transaction's batch, which must be appended. KafkaJS reuses sequences in that way.

| Option | Result |
|---|---|
| Fail every batch below the log start | Seed 68 of the first 102 got a needless error |
| Fail a batch below the first transactional one that the replica has had; acknowledge it with KIP-890 | The first fix. It failed 6 of about 29,000 seeds (710002912, 710006304, 710007896, 710016072, 720002264, 720008848). The four that were traced repeated an aborted batch at a rebuilt leader. The abort did not help: the next repetition failed too. By reading, it also missed a replica that had recomputed its transactions after the deletion |
| Keep the log start below open transactions | Rejected by reading: one stalled producer would suspend size limits for up to a day |
| Put the source's stable offset into the snapshot | Rejected by reading: another producer's long transaction leaves the refusal |
| Store each producer's last marker in the producer state | Exact, but it changes every reader and writer of that state |
| **Put the open transactions into the snapshot** | Chosen. The first five of those seeds pass with it on their build; the sixth was not rerun |

**Fix.** A rebuilt replica inherits the transactions that are open at its snapshot (`OpenTransactions`), and so decides like its source.

A replica still cannot know if it recomputes its transactions, after damage in its WAL or a forced election, and their first batches are deleted by then.
The table records that offset, and snapshots pass it on, as they do when more than 4,096 transactions are open. A batch that matches one below it is acknowledged with KIP-890,
and otherwise fails. The client aborts, the leader notes that marker, and the repetition is appended. The simulator's checker accepts no such refusal.

**A hazard of the fix,** found by reading: an empty log adopts its leader's compaction state, after which the leader can remove an inherited transaction's marker before it is fetched.
So an empty log forgets the open transactions below the compaction point, all of which have ended.

**Tests.** `DeletedBatchRetryTest`, `DeletedBatchMutationTest`, `LogTransactionsTest`, and `experiments/deleted-batch-retries`. The model was written with the fix, not before it.
