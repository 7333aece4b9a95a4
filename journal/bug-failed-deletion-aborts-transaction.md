# A DeleteRecords that failed left a transaction unable to commit (partly open)

**Found by** a model's review of [the report of deletions](bug-transaction-commits-without-deleted-records.md).

**Symptom.** Without controllers, DeleteRecords timed out and deleted nothing. The open transaction below its offset then failed at its commit.

**Cause.** The leader reported the deletion to the coordinator before it asked the controller anything.

**Fix.** If the deletion passes the stable offset, the controller checks it first. An outage, a stall, a passed deadline or a conflict then leaves the transaction alone.

**Test.** `TransactionRefusalTest.deletionThatTheControllersCannotCheckAllowsTheCommit`.

**Cost.** One more quorum write for such a deletion.

**Open.** The controllers can fail after that check (`failedDeletionAllowsTheCommitWheneverTheControllersFail`). The deletion's result is then unknown, and it can still commit.
The coordinator can abort, or block the commit until the controllers return. It aborts, which loses no acknowledged transaction.
