# Damage in an extent gave a wrong offset of the largest timestamp

An independent tester (a model) showed this on real processes (D26). With one flipped bit in a large batch, ListOffsets named an
earlier record, without an error.

**Cause.** `TimestampSearch` took a read that ends before a damaged batch for the whole chunk.

**Fix.** It selects batches by the headers in their references, and reads each one singly.

**Test.** `DamagedFileTest.largestTimestampIsNotTakenFromTheBatchesBeforeADamagedOne`.

**Cost.** None.
