# A replica led while it had copied only a part of a forced leader's compacted range

**Found by** an independent tester, a model (`deleted-key-returns-after-forced-election`), with 600 MB and no fault after the election. All replicas ended with an older value of one key and with a deleted key,
although the forced leader had the newer value and the tombstone. Those were acknowledged, and in no quarantine.

**Cause.** A returning replica joined the ISR by its log end, while `PrefixCopy` was still replacing its compacted range. Leadership returned to it after 5 s. Its base epoch was below the forced one, so it took a new one, and the others copied its mixture.

**Fix.** A follower joins only once it has reported the leader's base epoch (R4). Letting such a leader finish its copy instead needs a source that may have failed, and meanwhile serves wrong records.

**Wrong guess.** That the copy needs no commit. It asked for committed batches, and a forced leader's high watermark stays at 0 until a follower joins, so the first version never ended. The copy now asks by epoch alone.

**Cost.** After a forced election, a compacted partition refuses writes until one follower has copied that range, as after a rebuild.

**Tests.** `PrefixCopyScenarioTest.followerJoinsOnlyAfterCopyingForcedLeadersPrefix`, with `PrefixCopyMutationTest`; 1,200 seeds from 75,500,000 passed.

## Regressions

Another independent tester, a model, found two (`forced-election-in-compacted-topic`).

| Trigger | Cause | Fix |
|---|---|---|
| Followers on 0.4.0 never joined | They still ask for committed batches | They join as before, so a mixed cluster keeps the original bug. Only the script shows this |
| One batch was damaged on every replica, and the partition stayed offline | The copy stopped at it. I had accepted that, but it also blocked all reads and the documented remedy | The copy passes a range that the follower has marked as damaged too (`followersJoinForcedLeaderAlthoughNoReplicaHasOneBatchIntact`) |

## The same loss through a recovery election

That tester also restarted the forced leader during the copy (`deleted-key-returns-after-forced-leader-restarts`). All positions were equal, so the preferred replica won with its mixture.
A replica now reports that it is still copying. Its report decides no election alone, and yields to a whole range (`forcedLeaderThatRestartsDuringPrefixCopyLeadsAgain`).

**Wrong guesses.** That it suffices to prefer proven members: until the forced epoch commits, the earlier members stay in the recorded ISR, so the copying replica was proven itself.
And that the base epoch identifies the forced leader: a restart before the next checkpoint loses it, so the last leader now counts as whole regardless.

## The forced leader loses its disk

A copying replica still led if the forced leader lost its disk or was declared lost. That was found by reading, and the same script shows it with `--empty-disk`: both keys vanished, and nobody was told.

No replica then has the forced leader's records, so no election can be right. The partition now waits while only a partly copied range could win and the last leader has reported no intact log.
That broker's return or a second forced election ends the wait. In the script, `quarantine restore` then returned the latest value of both keys.

**Rejected.** Waiting whenever a copying replica would win. A restart before the next checkpoint makes a complete copy look partial, so a plain power loss could have needed an operator.

**Cost.** Such a restart together with the leader's lost disk needs a forced election that removes nothing.

**Tests.** `partlyCopiedPrefixLeadsOnlyByForcedElectionAfterItsSourceLosesItsDisk`, `partlyCopiedPrefixAwaitsSourceThatIsDeclaredLost`, and `copiedPrefixLeadsAfterItsSourceLosesItsDisk` as the control.

## Five more paths

An independent tester, a model, showed these on real processes. Each ended with an older value on all replicas.

| Script | Cause | Test |
|---|---|---|
| `second-forced-election-elects-partial-copy` | A forced election ignored the reports' flag | `secondForcedElectionPrefersWholePrefix` |
| `power-loss-elects-partial-copy` | The copying replica had a longer uncommitted tail, and no member was proven | `longerUncommittedTailElectsNoPartlyCopiedPrefix` |
| `stale-report-elects-partial-copy` | A member from before the forced election was proven, and the election fell back to all reports | `reportFromBeforeForcedElectionElectsNoPartlyCopiedPrefix` |
| `reconnected-member-leads-with-partial-copy` | Such a member revived in its recorded incarnation, and so never had to join | `reconnectedMemberLeadsOnlyAfterCopyingForcedLeadersPrefix` |
| `repair-takes-abandoned-compaction` | The leader repaired from a returning replica while the intact member was down | `repairAwaitsMemberInsteadOfCopyFromBeforeForcedElection` |

**Common cause.** The recorded ISR did not tell which replicas have the forced leader's range, and a base epoch can be lost in a restart.

**Fix.** The forced epoch's start marks the other members of a compacted partition as invalid. A valid member then has the whole range, whatever its base epoch, and a copying replica holds no committed record alone.
So an election excludes copying replicas without a fallback, and a repair asks all valid members before a replica of an earlier base epoch. This replaces the rule for the last leader, except while the ISR is unknown.

**Rejected.** A leader with a partial copy could finish it from a peer, but would serve wrong records meanwhile. A member that reports its own log as lost can be elected before it learns of the forced election.

**Costs.** If the forced leader fails before a follower has joined, the earlier members are not proven, so the election waits for it or for `broker declare-lost`.
A damaged batch waits for a member that is down; if that never returns, the leader needs a restart and a forced election.

**Still open.** A replica reports no copy until it has the epoch of the *last* forced election. If a second forced leader is lost before that, a range that was partly copied from the first can win.
`partlyCopiedPrefixDoesNotLeadAfterSecondForcedLeaderLosesItsDisk` is expected to fail: once that leader returns with an empty disk, the partial copy leads without an operator's choice. Only the simulator has shown this.

## The next tester's four

| Script | Cause | Result |
|---|---|---|
| `interrupted-second-election-elects-partial-copy` | As above, but the second forced leader was only restarted | Fixed: among equal logs without the last forced epoch, a valid member wins (`secondForcedElectionPrefersWholePrefix`) |
| `forced-election-after-recovery-elects-partial-copy` | With an unknown ISR, a forced election fell back to all reports if the partial copy was longest | Fixed: it first falls back to the whole ones, and the longer tail goes to quarantine (`longerUncommittedTailElectsNoPartlyCopiedPrefix`) |
| `repair-awaits-lost-member`, a regression | Brokers do not know that a member is declared lost, so the repair keeps waiting for it | Open. The rule stays, because the repair that it prevents loses records |
| `operations-after-forced-election` with nodes on 0.4.0 | Only two upgraded brokers can tell that a copy is partial | Open; upgrade before forcing an election |

`repairDoesNotAwaitMemberThatIsDeclaredLost` is expected to fail: after 60 s the lost member is still in the ISR, and the replica with the intact batch is not.
A restart of the leader alone changes nothing, but a forced election of the same broker is then accepted. The batch is repaired, that replica joins, and no record is lost; the offsets get a second gap
(`restartAndForcedElectionEndWaitForLostMember`, in the simulator only). The repair then uses the earlier replica's copy, so a damaged record that this replica had compacted would, by reading, be lost.
