# After a forced election, a consumer of a compacted topic had missed current records (open)

**Found by** an independent tester, a model: `consumer-misses-keys-after-forced-election`.

**Symptom.** The former leader had compacted a record in favor of one that the election removed. A consumer had passed it meanwhile. The forced leader still had it, and the consumer was told nothing, or a divergence after it.

**Cause.** A divergence compares epochs and offsets. They do not show which records a consumer did not receive.

**Attempt.** Every consumer of a compacted topic with an epoch before the forced election diverged at the log start. The missed record can be anywhere, so no later offset is safe.
3 of 65 compaction seeds then rewound a consumer that had missed nothing. A new consumer has such epochs too, so each leader change would restart its replay. The change was not kept.

**Second attempt.** The leader raised its point only while all assigned replicas were in sync. In the test's schedule, no replica then removed the record, so no consumer could miss it.
But one failed broker or one reassignment stopped the compaction of all its partitions without a bound, also past `max.compaction.lag.ms`, so an ordinary fault could fill the disks. A forced leader with a rolled-back disk would still show the bug.
Eight scenario tests of the prefix copy no longer reached their state. The change was not kept.

**Left to try.** A returning follower whose compaction point exceeds the cut proves that records can have been missed, which the spared active segment makes rare. The gap could record that, and limit the rewind to those elections.
Consumers can validate before that follower returns, and the rewind of new consumers would remain.

**Workaround.** After a forced election in a compacted topic, rebuild the consumers' state from the log start.

**Test.** `CompactionScenarioTest.consumerIsToldOfRecordThatForcedElectionMakesCurrentAgain` is expected to fail.
