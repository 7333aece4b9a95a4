# The earliest offset of `__consumer_offsets` decreases in a failover

**Found by** an independent tester (a model), on real processes. **Open.**

**Symptom.** The leader was killed just after a compaction, and the earliest offset fell from 1022 to 0. With a kill 2 s later, it did not fall.

**Cause.** A compaction advances the leader's log start before the followers', and clients see it at once.

**Fix.** None was attempted, for lack of time. The leader could state only the log start that the ISR has synced, as it does after an expiry.

**Test.** `RebuildingOffsetsLogTest.earliestOffsetDoesNotDecreaseInAFailoverAfterACompaction` is expected to fail.
