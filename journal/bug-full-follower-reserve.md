# A failover uses up a full follower's reserve

**Found by** an independent tester (a model), on 0.3.1 and 0.2.0.

**Symptom.** With a 4.3 GiB disk and 1,000 partitions, a full follower fell several hundred MB behind, and then the leader was killed. In 3 of 3 runs the
follower had no free byte afterwards. Retention freed nothing, also after a restart. Deleting the topic and restarting did. No record was lost.

**Cause.** `Subscription` sent the whole backlog to a full follower while the leader's epoch was uncommitted. `FollowerSession` withheld credit
only at an eighth of the reserve, and did not count the bytes that the next checkpoint copies from the WAL. That checkpoint then failed forever,
and only a checkpoint frees space.

**Fix.** The backlog of a full follower outside the ISR uses catch-up credit. The follower grants that only while a quarter of its reserve would
remain after the next checkpoint. Consumer groups, ISR members and epoch starts without a backlog keep the live credit. Sending no backlog at all
would leave the epoch uncommitted for one missing record. A leader of 0.3.2 or earlier still uses the live credit.

**Test.** `DiskReserveTest.deletionFreesTheDiskOfAFollowerThatWasFarBehindInAFailover` and `groupsCommitAfterAFailoverWithAFullFollowerThatIsFarBehind`
fail without the fix. On real processes (4.3 GiB ext4, 1,000 partitions, 600 MB behind, one run each), 0.3.2 had no free byte, also after the leader's
return and a retention of 1 s. This build kept 159 MiB, and the cluster became healthy.

**Cost.** With less than that quarter left, a follower outside the ISR takes no backlog, however small. If it is the only follower, the new epoch
stays uncommitted until it has space.

**Still open.** Retention runs only in a committed epoch, so it frees nothing in such a partition while the failed leader is down.
`retentionFreesTheDiskOfAFollowerWhileTheFailedLeaderIsDown` is the expected failure. No fix was attempted, because it would widen when records are deleted.
A deletion to an explicit offset works (`deletionFreesTheDiskOfAFollowerWhileTheFailedLeaderIsDown`).
