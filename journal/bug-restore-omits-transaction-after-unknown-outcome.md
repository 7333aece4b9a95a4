# `quarantine restore` omitted a transaction that followed one with an unknown outcome

**Found by** an independent tester, a model: `restore-omits-committed-transaction-after-unknown-outcome`.

**Symptom.** A transaction committed while its partition was offline. Its removed debit counted as `UNCOMMITTED` for good, also with `--include-uncertain`.

**Cause.** While an earlier transaction of the producer awaits an operator, the leader writes no marker for a later one. The command found none, or took the operator's abort for it.

**Fix.** If the files hold an earlier marker of the producer, the log's first marker of that producer epoch can be its replacement. The batch is then `UNCERTAIN`, unless a marker of its own follows.
Making every batch without a marker `UNCERTAIN` was rejected, since `--include-uncertain` would then append transactions that are still open.

**Test.** `LaterMarkersTest`.

**Cost.** In transaction protocol 1, an aborted transaction after a wholly removed one of the same producer is `UNCERTAIN` too.

**Regression.** An independent tester, a model, had `--include-uncertain` append such an aborted transaction after a committed one (`quarantine-restore-appends-aborted-transaction`). A marker now counts as the
replacement only if it has the removed marker's outcome. Two consecutive aborts of protocol 1 remain `UNCERTAIN`.

**Open.** If both transactions aborted and the first was removed whole, the second one's marker equals a repeated one, so its records are `UNCERTAIN` (`quarantine-restore-appends-second-aborted-transaction`; `LaterMarkersTest.abortAfterRemovedAbortedTransactionIsFinal`).
The two cases differ only in whether the log has an open transaction at the divergence. Neither way to find that was built: a scan reads the whole log and its bucket, and a `read_committed` Fetch omits the transaction after a compaction, which would turn a committed one into `ABORTED`.
