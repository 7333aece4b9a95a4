# A transaction whose first record was deleted did not follow its uploaded commit

**Found by** a model's review of [the uploaded outcome](bug-transaction-outcome-differs-between-tiers.md), and shown in the simulator.

**Symptom.** A forced election removed the commit marker. The transaction stayed open, and an abort hid a record in the log that the bucket served as committed.

**Cause.** The pointer lists the aborts that have uploaded records. "Not listed" means a commit only if the transaction has such a record, which was known only for its first.

**Fix.** The leader searches the objects for a record of that producer, and writes no marker until the search has ended.
Listing every abort that spans the pointer's end would need no search, but existing pointers do not show that they lack some.

**Test.** `TieredStorageFaultTest.uploadedCommitIsKeptAfterFirstRecordWasDeleted`.

**Cost.** In that case only, a download of the objects up to the transaction's next record, or of all if it has none. The transaction stays open while the bucket is down.
