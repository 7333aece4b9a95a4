# The earliest offset of `__consumer_offsets` decreases in a failover

**Found by** an independent tester (a model), on real processes.

**Symptom.** The leader was killed just after a compaction, and the earliest offset fell from 1022 to 0. With a kill 2 s later, it did not fall.

**Cause.** A compaction advances the leader's log start before the followers', and clients see it at once.

**Fix.** The topic's earliest offset is always 0, as in Kafka, whose compaction does not move the log start. No client can fetch this topic.

**Rejected.** Stating the log start that the ISR has synced needs an acknowledgement of log starts for this one number, and it would still
decrease after a forced or recovery election.

**Cost.** The difference of the latest and earliest offset no longer bounds the size of the log.

**Test.** `RebuildingOffsetsLogTest.earliestOffsetDoesNotDecreaseInAFailoverAfterACompaction`.
