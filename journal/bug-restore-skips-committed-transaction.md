# `quarantine restore` skipped a committed transaction whose marker followed the election

**Found by** an independent tester, a model, on 0.4.0 (`restore-skips-committed-transaction`).

**How it showed.** A debit and a credit were acknowledged, the credit's in-sync replicas failed, and the commit succeeded, since it precedes its markers. After a forced election the new leader got the marker.
The restore counted the credit as `UNCOMMITTED`, also with `--include-uncertain`, reported nothing missing and exited with 0.

**Cause.** It looked for markers only in the quarantined files, and took a missing marker for an abort.

**Fix.** `LaterMarkers` reads the log's markers of that producer and producer epoch. After an abort marker the records stay `UNCOMMITTED`. After a commit marker they are `UNCERTAIN`, and can be restored.
Without any marker the command says so and exits with 3.

| Option | Result |
|---|---|
| Restore after a commit marker without asking | A guess. Transactions of protocol 1 share an epoch, so if an abort marker was lost with its disks, the next transaction's commit would restore aborted records |
| Prove it by the marker's epoch in protocol 2 | Wrong guess: markers carry the epoch of their records in both protocols |
| Prove it by files from all other replicas | Sound, but the command does not know which replica wrote a `--file`. Not built |
| Count every record without a marker as `UNCERTAIN` | `--include-uncertain` would restore the transactions that the election aborted, which is the usual case |

**Cost.** A second pass over the log from the divergence, only if a removed transaction has no marker.

**Tests.** `RestorePlanTest`: `needsConsentIfOnlyTheLogHasTheCommitMarker`, `commitOfNextTransactionDoesNotRestoreAbortedOne`, `reportsTransactionWithoutMarkerInItsProducerEpoch`.
