# Slow syncs on all controllers prevented an election

**Found by** an independent tester, a model, as a lead: `disk-fixes/scripts/metadata-with-slow-controllers 500`.

**Symptom.** With 500 ms for each write and sync, the active controller resigned for its slow commits, and none was elected for 50 s.

**Cause.** A voter that supports a candidate does not compete with it, but only for 100 ms after granting its vote and 100 ms after syncing it. In between, it requested pre-votes for
the next term. Its earlier requests also waited for a sync, and were sent after it had voted. Both arrived while the candidate still waited for the votes, so a new candidate deposed it, and was deposed in turn.
`electsLeaderWhenSyncsTakeUpToTwoSeconds` missed that, since it kills the leader, and two voters cannot form this cycle.

**Fix.** A voter yields from the grant until 100 ms after its sync, and checks that again when a pre-vote request is due to be sent. After learning of a higher term, it also yields during its sync and
as long again while a responsive peer is syncing, at most 3 s. This only drops pre-votes, which repeat, so it cannot affect safety.

The first rule alone was exact in the simulator, but the script failed one of two runs. A real candidate writes its term twice, so its sync took 3.5 s and the others' 2.5 s, and they competed before its requests arrived.
Waiting for any syncing peer would end that too, but one hung disk would then delay every election. The voter's own sync time delays nothing on a healthy disk.

That wait first ignored the peers. An independent tester, a model, stalled all disks for 3 s and killed the candidate, and the election took 3 s instead of 0.14 s (`doesNotWaitForKilledCandidateAfterAllDisksHaveStalled`).
It still does if the candidate's disk stays stalled, since that looks like a slow sync.
`doesNotWaitForStalledCandidateAfterAllDisksHaveStalled` is expected to fail: a leader is active 2,954 ms after the other disks have resumed.

Milliseconds until the next activation, as the median and maximum of 40 simulated runs that end at 120 s:

| Voters | Fault | Each sync | Before | After |
|---|---|---|---|---|
| 3 | The leader is killed | 5 ms | 24, 27 | 25, 27 |
| 3 | The leader resigns | 1 s | 7,130, 19,461 | 3,057, 3,107 |
| 3 | The leader pauses | 500 ms | 9,323, 13,503 | 2,009, 2,082 |
| 3 | The leader pauses | 2.5 s | 63,458, none | 7,958, 8,082 |
| 3 | The leader resigns | random, up to 2 s | 8,155, 31,703 | 3,515, 4,725 |
| 5 | The leader resigns | 1 s | 7,150, 27,678 | 3,065, 3,109 |
| 5 | The leader is killed | random, up to 2 s | 5,527, 14,489 | 4,892, 17,485 |

Five voters with very uneven syncs still take about two terms. The script passed both of two runs, each with one term, and 13.5 s from the resignation to the activation, which are five of its syncs.

**Test.** `FailoverTest.electsLeaderInOneTermWhenAllSyncsAreSlow` and `electsCandidateWhoseSyncsAreSlowerThanThoseOfOtherSlowVoters`; every case fails without its rule.
