# A failover uses up a full follower's reserve

**Found by** an independent tester (a model), on 0.3.1 and 0.2.0.

**Symptom.** With a 4.3 GiB disk and 1,000 partitions, a full follower fell several hundred MB behind, and then the leader was killed. In 3 of 3 runs the
follower had no free byte afterwards. Retention freed nothing, also after a restart. Deleting the topic and restarting did. No record was lost.

**Cause.** `Subscription` sent the whole backlog to a full follower while the leader's epoch was uncommitted. `FollowerSession` withheld credit
only at an eighth of the reserve, and did not count the bytes that the next checkpoint copies from the WAL. That checkpoint then failed forever,
and only a checkpoint frees space.

**Failed attempt.** The backlog of a full follower outside the ISR used catch-up credit, which it granted only while a quarter of its reserve would
remain after the next checkpoint. On real processes (600 MB behind, one run each), 0.3.2 had no free byte, while the attempt kept 159 MiB and the
cluster became healthy. Another independent tester (a model) found that it stopped reads that 0.3.2 serves: with 240 MiB free and a backlog of 10 kB,
the new epoch did not commit. With 500 MiB free and a backlog of 160 MB, 2 of 20 partitions were unreadable. Reads after a failover matter more
than the reserve, so the attempt was reverted before a release.

**Fix.** It has three parts:

- The reserve counts as exhausted once less than an eighth would remain after the next checkpoint. So credit ends while that checkpoint still fits.
- A full follower reports its space above that, and the leader sends a backlog only while all the rest of it fits, by the log's mean record size. A hopeless
  backlog thus takes nothing from consumer groups or from smaller backlogs. One of at most a read is exempt, which avoids the attempt's regression.
- Retention runs once the epoch has started, below the stale high watermark, as DeleteRecords already did. The follower then installs a snapshot.

`canCommit` was true between that snapshot and the checkpoint that frees the follower's disk, although a write failed. It now requires that no member is full.
Several backlogs that each fit can still share the space until the largest stop; no space is reserved for one.

**Test.** `DiskReserveTest`. `epochCommitsWithASmallBacklogOnAFollowerWithoutCatchUpSpace` covers the attempt's regression.
