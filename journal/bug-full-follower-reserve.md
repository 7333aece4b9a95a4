# A failover uses up a full follower's reserve

**Found by** an independent tester (a model), on 0.3.1 and 0.2.0. **Open; no fix was attempted, and it has no test.**

**Symptom.** With a 4.3 GiB disk and 1,000 partitions, a full follower fell several hundred MB behind, and then the leader was killed. In 3 of 3 runs the
follower had no free byte afterwards. Retention freed nothing, also after a restart. Deleting the topic and restarting did. No record was lost.

**Cause, by reading.** `Subscription` sends the whole backlog to a full follower while the leader's epoch is uncommitted. `FollowerSession` withholds credit
only at an eighth of the reserve, and `DiskSpaceMonitor` does not count the bytes that the next checkpoint copies from the WAL. `LogFlush` writes expired
batches before it drops segments.

**Candidate fix.** Subtract those bytes from the usable space, and send a large backlog only to a full follower that is in the ISR.
