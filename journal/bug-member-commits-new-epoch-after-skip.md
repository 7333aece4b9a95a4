# A member skipped a recreated topic's first records, and committed its epoch

**Found by** an independent tester (a model).

**Symptom.** Java members resumed at offset 100 from `group reset-offsets`, and were paused while the topic was recreated with 200
records. Eager, cooperative and KIP-848 members each skipped 100 and committed 200, without an error.

**Cause.** A position without an epoch is not validated, so the member fetched the new topic from there. Its commit had the epoch of
those records, which the coordinator took for proof of a valid position.

**Fix.** At a deletion, `DeletedOffsets` remembers the partitions whose offset had no epoch. Until the member has released such a
partition, its commits are refused whatever their epoch, and offset 0 is stored. With default settings, all three then received all 200.

**Second fix.** That list omitted positions that were never committed, and a load could not rebuild it after a compaction. The guard
now requires evidence: an offset in the deleted topic that was 0 or had an epoch, or, in a classic group, a stored epoch of the new
topic. A lost list thus causes a refusal, and no format changes. A load restores no evidence, since it cannot tell whether a later
topic of that name was deleted too. Three Java members that had started at the end without a commit each skipped 100 of 200 records
before this fix, and none after it. So did three Java and two librdkafka members whose coordinator compacted and moved. In that case, a
librdkafka KIP-848 member with `auto.offset.reset=latest` received and committed nothing on either build, probably because it was
assigned the new topic before its first fetch.

**Open.** A member that seeks after a commit with an epoch, and stalls before it reads or commits. Its requests to the coordinator
equal those of a member that validated its position and restarted at 0. Refusing both would give every correct member the cost below
at every recreation, so that was not built. Such members now receive each record once, without an error.

**Test.** `RecreatedTopicTest.refusesNewEpoch*`; `refusesNewEpochAfterUncommittedSeek` is an expected failure.

**Cost.** A correct member without that evidence gets one refusal, and its uncommitted records again. After an empty topic's recreation,
Java and librdkafka members of all three protocols received their 200 records twice, and Java's `commitSync()` threw once. No stored
offset is lowered. The second fix caused [a regression](bug-start-offset-below-log-start.md), and is undone for topics with retention
and [beside a topic without offsets](bug-refusal-resets-other-topic.md).
