# A leader aborted a committed transaction whose marker a forced election had removed (L9)

**Found by** a model's review. The manual stated it, and the simulator's checker exempted it.

An independent tester, a model, showed it with librdkafka and an election that removed nothing: the commit was acknowledged while the partition was offline, and its marker was still due.

**Cause.** A coordinator keeps only a producer's latest transaction. The leader took "unknown" for "aborted". In protocol version 1 it also took the abort of an ongoing transaction for the outcome of an earlier one with the same epoch.

**Fix.** A leader never ends a transaction that its coordinator does not know; an operator does. The coordinator's answer after a forced election counts only if no other transaction had that identity.
Without more evidence, every ongoing transaction of version 2 would have waited too, because only its EndTxn showed that its epoch was its own. Transaction numbers are compared only for equality, so they now count identities in their upper half.
A new field was rejected, since it needs finalization.

The tester's case now commits by itself if the transaction is its epoch's first. A later one of version 1 waits for the operator, although the election removed nothing: the coordinator
would need each partition's first offset to match it, which is a new format and was not built.

A first draft kept answering `End` with a retry, which blocked the transactional ID in all partitions. The leader admits no later batch of that producer, so no later marker is needed, and a confirmed leader says so.

Pending offsets whose marker a forced election of `__consumer_offsets` removed are still dropped if their coordinator has moved on. That equals the loss of a commit, which the operator has accepted for that partition.

**Cost.** After a forced election, `read_committed` consumers and the producer's writes to that partition can wait for `transaction commit` or `transaction abort`: in 9 of 150 seeds with transactions and forced elections.

**Tests.** `TransactionForcedElectionTest`. The checker's exemption is gone, and a simulated operator uses the application's evidence. A mutation that only trusted every identity survived 50 seeds.
The one that aborts as 0.4.0 did, `FORCED_ELECTION_GUESSES_OUTCOME`, is detected by 1 of 40.
The operator also serves seeds that force the offsets log, where simulated producers now accept the documented `INVALID_PRODUCER_ID_MAPPING` as fencing.
A model's review found both too lenient. The operator now ends only what the leader has reported as unknown, and both act only for producer IDs from before the election of their own offsets partition.
Transactions open at a restore's gap stay included, since the leader treats that gap like a forced election's.
