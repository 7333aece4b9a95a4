# A transaction was aborted in the log and committed in the bucket

**Found by** an independent tester (a model): `tiering/transaction-outcome-differs-between-tiers`.

**Symptom.** After a forced election, `read_committed` returned none of a transaction from the log, and half of it from the bucket.

**Cause.** The uploaded outcome applied only if the coordinator knew nothing. In protocol 1 it answered for the producer's next transaction.

**Fix.** Every marker passes `UploadedOutcome`, including an operator's. While a lost or limited pointer hides a transaction's dropped records, it stays open.

**Test.** `TieredStorageFaultTest.uploadedOutcomeIsKeptAfterNextTransactionHasBegun`.

**Cost.** One lookup in the pointer for each transactional batch of a tiered topic. A transaction whose first records were deleted before the forced election, and which the pointer does not list as aborted, still follows the coordinator.
