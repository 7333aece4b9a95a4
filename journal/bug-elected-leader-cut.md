# An elected leader cut its log at its high watermark

**Found by** the simulator, on the unreleased branch (seeds 120114858, 120196986 and 120204383).

**Symptom.** A forced leader lost its disk before a follower had joined it. The follower that was then elected removed committed
records.

**Cause.** With a pruned lineage, every leader cut at its own high watermark, which only a forced one must.

**Fix.** Only a leader that an operator forced cuts there. Unlike on that branch, this also holds for a lost lineage, and if the
forced epoch never started.

**Test.** `PrunedEpochScenarioTest.electedLeaderOlderThanTheLineageKeepsRecordsAboveItsHighWatermark`.

**Cost.** None.
