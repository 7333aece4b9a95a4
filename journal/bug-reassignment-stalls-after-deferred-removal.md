# A reassignment never completed after a brief network partition

**Found by** the simulator: seed 910098775 of 0.3.1.

**Symptom.** Every target replica was in sync, but the removed replica stayed in the ISR and the assignment. Reads and writes continued.

**Cause.** A leader that misses most members for half the stall timeout defers every removal. Unless one then timed out, the
partition counted as settled, so the leader did not review its ISR again.

**Fix.** A deferred removal keeps the partition under review.

**Test.** `ReassignmentScenarioTest`. The seed passes on 0.3.1 with only this fix.

**Cost.** One review per tick while the members are missing.
