# A restore made a part of a transaction visible

**Found by** an independent tester (a model): `operator/restore-commits-part-of-tiered-transaction`.

**Symptom.** `read_committed` returned the debit without the credit.

**Cause.** An upload ends at the stable offset or at an object's size, and both can be inside a committed transaction. The finding blamed `Participant`, which takes no part: the uploaded state lists no open transaction at all, because
the log already had the marker when the state was exported. The first fix read that list, and its test failed.

**Fix.** `TransactionScan` reads the uploads after the log's end. If they hold a transactional record, or a transaction is open in the log, the leader waits for the operator. The first version accepted whole transactions, and another tester showed the debit
without the credit of a second partition (`restore-commits-transaction-in-one-partition`). A serving leader adopts nothing above its stable offset.

**Test.** `RestoredHistoryTest.restoreCommitsNoPartOfTransaction` and `adoptedPrefixEndsBeforeOpenTransaction`. The first detects the mutation `S19_PART_OF_TRANSACTION_IS_INSTALLED`; the seeds did not.

**Cost.** A restored partition without transactions reads all uploads since the backup before it serves, and one with them needs the operator. No time window bounds the scan, since a coordinator's failover restarts a transaction's timeout. A flag in each root would spare the scan, but needs a new object format.
