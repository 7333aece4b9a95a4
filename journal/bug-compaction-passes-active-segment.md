# Early compaction made a Streams count wrong

**Found by** an independent tester, a model.

**Symptom.** An exactly-once Streams application was down for 80 s while a key of its compacted input changed. It restored its table from that topic, never subtracted the earlier value, and counted one container twice. A Connect task failed for the same reason.

**Cause.** The leader compacted up to the last stable offset after a minute. Kafka never compacts its active segment, and these applications rely on that.

**Fix.** `CompactionDelays` spares what is within both `segment.ms` and `segment.bytes` of the last append. Once a record reaches `max.compaction.lag.ms`, the leader compacts those above half that age. A small pass runs at most once a minute.

**Test.** `CompactionScenarioTest`: `defaultSettingsSpareRecentRecords`, `activeSegmentEndsOnlyAtAnAppend`, `maximumLagEndsTheActiveSegmentOfAnIdlePartition`. Seeds draw both settings, `SparedRecords` checks the point, and the mutation is `COMPACTION_PASSES_ACTIVE_SEGMENT`.

**Cost.** Disk space, by calculation. With the defaults, each replica keeps the lesser of 7 days of writes and 1 GiB uncompacted. A full segment file has few marks at which the point can stop, so the 1 GiB can be up to 2 GiB. Kafka keeps 0 to 1 GiB. At 10 records of 100 bytes a second, a partition keeps 605 MB more; before, it kept a minute's 60 KB. A restore of a Streams store reads those records too.

**Options.** Copying Kafka exactly, by compacting everything once the oldest uncompacted record is `segment.ms` old, needs half the space on average. But its boundaries differ from those that Kafka would have, and at each it compacts records of the last second. Counting ages up to now instead of the last append would compact an idle topic, such as Connect's configuration, which Kafka never does.
