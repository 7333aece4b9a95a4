# A pruned or lost lineage gave a wrong truncation or divergence

**Found by** an independent tester (a model); row D34, from seed 700025283.

**Symptom.** A forced leader that had missed 100 epochs dropped records that every replica held. After `cluster recover`, a forced
leader served an uncommitted tail at acknowledged offsets, and a diverged consumer was sent to the log start.

**Cause.** The controller pruned the lineage while a replica was absent. An epoch without a lineage counted as one that never
started. A consumer's lookup ignored that each forced leader truncates to the lineage.

**Fix.** While a replica is out of sync, the lineage keeps 1,024 epochs instead of 64. A forced leader treats a lost lineage like
a pruned one. A consumer gets the log start only after an election without a gap, and the simulator accepts that answer only
there.

**Test.** `PrunedEpochScenarioTest.forcedLeaderThatMissedManyEpochsKeepsItsCommittedRecords` and `LostLineageTest`.

**Cost.** Up to 10 KB of controller state for each partition with an absent replica. With a lost lineage, a forced leader now also
quarantines committed batches above its own high watermark, which it used to keep.

**Attempts and remainder.** That quarantine is still open, also beyond 1,280 missed epochs, and two tests are expected to fail.
The replica cannot tell a committed tail from a replaced one. Keeping the first missed epoch's start in the partition's state,
which brokers persist, would tell it; that was not built.
