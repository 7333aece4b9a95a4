# A leader that could not commit was not replaced

**Found by** an independent tester (a model); row F18.

**Symptom.** Behind a wrong MTU, heartbeats passed and records did not. With `min.insync.replicas=3`, a leader that reached one of
four followers refused all writes. Leaders that were all cut off handed over every 1.6 s.

**Cause.** `InSyncSet` asked for a hand-over only if every member was silent.

**Fix.** A member that is behind and stores nothing counts as missing, and the leader hands over, before it shrinks the ISR, if it
reaches too few. Once every member has had a turn, the controller delays further hand-overs (`HandOverBackoff`).

**Test.** Four cases of `PartialFailureTest`, from `leaderWhoseHeartbeatsPassButWhoseRecordsDoNotIsReplaced` on.

**Cost.** After a full circle of hand-overs, a further fault of that partition's leader can last up to 16 s.

**Attempts and remainder.** With one live follower the rule stays silence, because the follower's disk is as likely the cause as
the link.
The first version also handed over for one missing member of two at `min.insync.replicas=3`. An independent tester (a model) showed
that a cut-off follower then became the leader, and reads stalled for 11 s. The leader must now miss most of its followers. For one cut link at that setting, it
first removes the unreached replica from the ISR and hands over 1.5 s later, so that the successor is a member that it reaches
(`replicaThatReachesBothEndsOfACutLinkLeads`). The controller does not know of the cut link, so each return to the preferred leader
costs another 4.5 s of writes, measured with librdkafka; `leadershipDoesNotReturnToTheEndOfACutLink` is expected to fail. A backoff of
the return for each partition was not tried.

The simulator (seed 900031216 of 0.3.0) found that a leader with one silent member did not hand over while it heard a follower with a
full disk. That follower no longer counts (`leaderWithoutItsIsrHandsOverAlthoughItHearsAnAddedReplica`).
