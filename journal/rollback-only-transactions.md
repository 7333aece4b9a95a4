# A refused batch makes its transaction rollback-only

## Problem

0.4.0 failed every transactional batch after a sequence gap, and relied on the client to abort. aiokafka commits after a failed batch. librdkafka and aiokafka
keep their epoch and skip the failed sequences, so the gap outlived the abort. Both follow from their sources, and from the reproductions.

## What the refusal does at the coordinator

| Option | Result |
|---|---|
| The forced abort of a timeout | Rejected by reading. It raises the epoch, and librdkafka takes `PRODUCER_FENCED` for its own abort as fatal, so one oversized record would end the producer |
| An abort without a new epoch | Rejected by reading. The client's next AddPartitionsToTxn would begin another transaction, and it would commit that part |
| **The transaction stays ongoing, and only its commit is refused** | Chosen. The outcome is fixed, the client's abort works as usual, and batches in flight are harmless. Consumers wait until the client ends it or it times out, as for any open transaction |

Neither part needs a new format, so both work before finalization. The mark is the lowest `forcedEpochSum`, which a coordinator of 0.4.0 also refuses to commit.
The report is a `Verify` for a reserved partition ID. A new message was not possible without finalization: no broker knows another's release, and relays decode each call.
A coordinator of 0.4.0 ignores the report, so the promise holds once all brokers are upgraded.

The report is sent where all final errors pass, in `ProduceOperation`, because validation refuses batches before any leader sees them.

## Which gap is accepted

| Option | Result |
|---|---|
| `OUT_OF_ORDER_SEQUENCE_NUMBER`, as the finding proposed | Rejected: librdkafka treats it as fatal for its oldest batch, which is the case after a recreation, and aiokafka never raises its epoch |
| Only sequences that this leader refused in an ended transaction | Rejected: that memory expires and does not survive a failover, and librdkafka also skips batches that it purged in an abort |
| **A repeated gap before a transaction's first batch in the partition, in version 1** | Chosen |

The missing batch can still be of the same transaction. If a broker refused it, the transaction is rollback-only. If it arrives later, it conflicts, with the same result.
If the client dropped it and commits, no broker can know, just as for a dropped last batch.

## Delayed copies

A first draft reported every final error. A delayed copy of a committed batch gets `INVALID_TXN_STATE`, and would then have fenced a healthy producer after an ordinary timeout.
So that error counts only after a topic's deletion, and a conflict only when it is repeated. A delayed copy of an *oversized* batch can still fail the next transaction's commit in version 1.

## Cost

One write at the coordinator per final error, and one more retry before `INVALID_RECORD`. Nothing for a batch that succeeds.
`experiments/deleted-batch-retries/refusal_model.py` was written after the code and before its landing.
