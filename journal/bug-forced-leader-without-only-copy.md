# A forced leader that loses its copy of deleted records serves nothing (open)

**Found by** the simulator: seed 900212988 at 43fb722b, and seeds 910041444 and 910042733 of 0.3.1.

**Symptom.** The partition has a leader, but its followers stay empty, so its epoch never commits.

**Cause.** The forced leader's log ended below the followers' log start, so they moved their logs to quarantine and started empty. The leader
lost its segments, the only copy of records that the followers had already deleted. Empty followers cannot prove that deletion. The leader may
discard a damaged batch only above its high watermark and in the forced epoch, which its restart had ended.

**Not fixed.** The leader cannot tell these records from acknowledged ones, so only an operator may give them up (R9). A fix would store each
follower's former log start and history, which needs a new format. It was not built.

**Workaround.** Stop the leader, force the election of a follower, and start the former leader, which moves its intact records to quarantine. Seed 900212988
then passes every check. In the other two the damage is above the high watermark, and [two forced elections](../docs/operating/recovery.md#damaged-data) suffice.

**Test.** In `DamageTest`, `restartedForcedLeaderRecoversFromLosingItsCopyOfDeletedRecords` is expected to fail, and
`forcedFollowerReplacesLeaderThatLostItsCopyOfDeletedRecords` shows the workaround.

In seeds 900212988 and 910042733 the leader logs `Damaged data`, but never `Cannot repair`. That was not traced.
