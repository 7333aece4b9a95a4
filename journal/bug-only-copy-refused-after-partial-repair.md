# Repair refused the only copy of a batch

The simulator found this on an unreleased branch, from which the fix is ported. A range stayed damaged although one replica
held its batch intact.

**Cause.** Two flipped bits in a leader epoch leave every batch of a chunk intact, so only equal neighbors show whose chunk it is.
After a partial repair, those were outside the request.

**Fix.** The neighbors' repaired copies count too.

**Test.** `RangeRepairTest.repairsFromUnexplainedChunkWhoseOtherBatchesAreRepairedAlready`.

**Cost.** A few reads per damaged chunk.
