# A transaction committed after its first records were deleted (L8)

**Found by** a model's review of the manual, which listed it as a limit. `read_committed` consumers got the rest of the transaction.

**Cause.** Neither retention nor DeleteRecords consulted the open transactions.

**Fix.** Both first have the coordinator make each open transaction below the new start [rollback-only](rollback-only-transactions.md).

| Option | Result |
|---|---|
| Keep the log start below the stable offset | Rejected: one stalled producer suspends size limits for up to a day |
| Abort, and wait for the marker | Rejected: with full disks the marker needs the space that the expiry would free |
| **Wait only for the coordinator's answer** | Chosen |

A leader that is recomputing its open transactions cannot name them, and waits. Damage on all replicas can make that last until the damaged records are deleted, so after a minute it deletes without a report.

**Cost.** While a coordinator is unavailable, retention stops at its open transactions, and DeleteRecords past them times out. An undeletion does not revive the transaction.

**Tests.** `TransactionRefusalTest`. The simulator's checker now requires that such a transaction does not commit; 4 of 40 seeds detect the mutation `DELETED_BATCH_ALLOWS_COMMIT`. The exit after a minute has no test.
