# Replicas disagreed on a transaction's outcome after a forced election

**Found by** the simulator, in seed 83200173 of a campaign that checked another fix. It fails on `bc3f611d` too.

**Symptom.** A `read_committed` consumer got a committed transaction from one leader, and dropped it at the next. The directed test also delivers aborted records.

**Cause.** The transaction had offsets 39 to 44 and its marker at 87, and the uploads ended at 55. A forced leader with a shorter log installed the uploaded state. That state listed no open transaction, because
a log forgets one once its marker is committed, and only such transactions are uploaded. The leader therefore never wrote the marker again (S17). It served the records from the bucket, with the right outcome.
Its followers truncated to 55 and kept the records, which then belonged to the producer's next marker, that of a later transaction.

| Option | Result |
|---|---|
| **Derive each state's open transactions from its parent's and the new batches** | Chosen. The leader then acts like one that kept its log: it reviews the transaction, and repeats the uploaded outcome |
| Scan the bucket when the state is installed | Would cover earlier uploads, but nothing bounds the scan if the leader's log is empty |
| Scan the local indexes at each upload | Misses dropped batches, and repeats a backlog's scan for each object |
| Let followers treat a transaction without a marker before a gap as committed | Wrong for aborted ones, and a marker without records would still end it |

**Fix.** `UploadedTransactions` fills the state's `openTransactions`, which the format has had since feature version 4.

**Test.** `UploadedTransactionTest`. The seed passes on its build with only the classes of `tiering` and `storage` replaced.

**Regression.** Seed 91400926 took a backup in the 2 s before the review, and restored it. The leader adopted a limited pointer before its review, and such a pointer shows no outcomes, so the transaction
stayed open until `cluster claim-bucket`. `PointerAdoption` now waits while a transaction that begins in the known pointer is open. `RestoredUploadedTransactionTest` fails without that.

**Second regression.** An independent tester, a model, purged all records of a listed transaction. Its outcome was then unknown, and it blocked `read_committed` consumers until an operator ended it. If the uploads end in the last gap,
`UploadedOutcome` now takes a transaction that the pointer does not list as aborted for committed (`transactionWhoseRecordsWereDeletedEndsWithoutOperator`).

**Cost.** One GET for each leadership that continues uploads, and one more pass over the headers of uploaded batches. After such an election, `read_committed` consumers and uploads wait for the review.
That needs a coordinator, so after the restore of a backup without `__consumer_offsets`, they wait until a client's first use creates it.
`RestoredUploadedTransactionTest.consumerProceedsAfterRestoreOfBackupWithoutOffsetsTopic` is expected to fail: the stable offset is still 0 after 60 s.
Starting a producer with an unrelated transactional ID ends the wait, with the uploaded outcome (`transactionEndsOnceOffsetsTopicExists`).

**Still open.** That tester has shown the case of a lost state on real processes. A state omits a transaction whose uploaded records all precede the upgrade from 0.4.0 or a state that the bucket has lost, and all transactions if over 4,096 are open.
A forced election from exactly such a state has the old fault.
`UploadedTransactionTest.abortedRecordStaysHiddenAfterLossOfStateObject` is expected to fail: the forced leader hides the aborted record, and its successor delivers it.
`Uploader.loadTransactions` takes the lost state for one without transactions, and each later state inherits that. A fix must derive the list from the leader's log or the uploaded batches.
