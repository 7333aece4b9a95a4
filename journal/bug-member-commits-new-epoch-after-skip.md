# A member skipped a recreated topic's first records, and committed its epoch

**Found by** an independent tester (a model).

**Symptom.** Java members resumed at offset 100 from `group reset-offsets`, and were paused while the topic was recreated with 200
records. Eager, cooperative and KIP-848 members each skipped 100 and committed 200, without an error.

**Cause.** A position without an epoch is not validated, so the member fetched the new topic from there. Its commit had the epoch of
those records, which the coordinator took for proof of a valid position.

**Fix.** At a deletion, `DeletedOffsets` remembers the partitions whose offset had no epoch. Until the member has released such a
partition, its commits are refused whatever their epoch, and offset 0 is stored. With default settings, all three then received all 200.

**Open.** A load cannot rebuild the list after a compaction, and a position that was never committed is not on it. That member's commits equal those of one
that validated its position and restarted at 0. Refusing both would fail the commits of every correct member after a recreation.

**Test.** `RecreatedTopicTest.refusesNewEpoch*`; the one for an uncommitted position is an expected failure.

**Cost.** A member on the list that had correctly restarted at 0 gets one refusal, and its uncommitted records again.
