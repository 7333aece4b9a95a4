# Two logs flagged as lost keep a partition offline after a recovery (open)

**Found by** the simulator: seed 110027234 of the [unreleased work](unreleased-work.md), and seeds 800012748 and 900004090.

**Symptom.** After `cluster recover`, a partition has no leader although every replica has reported and one holds every record. A
forced election ends that, and loses nothing in this case.

**Cause.** The recovered controllers need unflagged logs from all replicas but one. In the first seed, an emptied broker had rejoined the
ISR without learning it, and then a second disk was emptied. In the other, two followers had emptied their logs after a forced election, which
[now flags them](bug-emptied-followers.md), and had not rejoined yet.

Three later seeds end in the same state:

| Seed | Code | Flagged logs |
|---|---|---|
| 900203275 | 43fb722b | A follower that emptied its log after a forced election, and caught up without rejoining; an emptied disk |
| 900137031 | 99531329 | All three: two such followers, still empty, and the forced leader's rolled-back disk |
| 900138783 | 99531329 | A rolled-back disk, and the empty log of a replica that a reassignment added after the recovery |

So do six seeds of 0.3.1, with two or three flagged logs: 910020039, 910063116, and, during a reassignment with five replicas, 910020871, 910028110,
910040995 and 910060031. In each, a forced election keeps every committed record.

**Not fixed.** The same reports arise if the two flagged replicas were the ISR and lost acknowledged records, and then only an operator may
elect (R9). Storing the partition's epoch with each flag should decide the first seed, because a log that holds a later epoch has everything that
was committed before the loss. That needs a new format and a new run of the model of R16, and would not decide the second seed. It was not built.

**Test.** `LostLogRecoveryTest.leaderIsElectedWithoutAnOperator` is expected to fail, and `forcedElectionKeepsEveryRecord` shows the workaround.

In seed 900004090, one follower was flagged after a forced election and the other's disk was emptied. One rule needs no new format: a replica outside the
recovered ISR, whose own image is newer than its loss, reports no flag. It was not built, because the flagged replicas are members in that seed.

**Unmounted directories** caused the same wait without any loss, which [is fixed](bug-recovery-on-unmounted-directories.md).

**Why the controllers must wait.** A, B and C hold offsets 0 to 9. Two executions follow, and each ends with the loss of all controllers:

1. The disks of B and C are emptied. A has every acknowledged record.
2. A is cut off. B leads, and B and C acknowledge offsets 10 to 19. Then their disks are emptied.

A's log and metadata are equal in both, and the other disks are empty, so the recovered controllers receive the same messages. Electing A in the
second execution reuses offsets 10 to 19, and a consumer at offset 20 skips the new records. Only a forced election, with its offset gap, is safe there.
The state of `LostLogRecoveryTest`, where B has copied the records again, has such a twin too: B's disk is rolled back to that copy instead of emptied.
[An attempt](waits-for-an-operator.md) that trusts such a log loses ten records there.
