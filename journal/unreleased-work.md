# Seeds and fixes of the unreleased work

The [unreleased features](../experiments/unreleased-features/README.md) left 28 failing seeds, and fixes of code that 60f67e3 shares. A model
that wrote none of that code diagnosed the seeds on its build, from logs, dumps of the final state and patched classes.

## Its open seeds

| Seeds | Cause | Shared? | Evidence |
|---|---|---|---|
| 120014274, 120061282 | Interrupted recoveries left one broker with a higher generation | **Yes**, [fixed](bug-interrupted-recoveries-halt-controllers.md) | Certain: traced promises, and a scenario on our code |
| 120043139, 120126760 | Large batches of other partitions starved a follower that writes waited for | **Yes**, [fixed](bug-large-batch-starved.md) | Certain: both pass if the fix begins at the kill, and a scenario on our code |
| 120058871 | The same, and that sender is saturated: the seed's parts have 34 bytes instead of 256 KiB | **Yes**, partly fixed | With the fix from the kill on, the last partition rejoins after 4.5 s, and still misses the limit. The saturation is inferred. Such a seed can still fail here |
| 120208813 | A broker missed a topic's deletion, and its sessions closed each other | **Yes**, [fixed](bug-missed-topic-deletion.md) | High: it still holds the deleted log, and its subscription keeps closing. The fix was not tried on the seed |
| 110027234 | Two logs flagged as lost after a recovery | **Yes**, [open](bug-two-lost-logs-after-recovery.md) | Certain: dumped flags, and a scenario on our code |
| 120172505 | `INVALID_RECORD` for the retry of a deleted batch that is older than its producer's last five | Superseded: without proof, such a retry [now fails](bug-reused-sequence-of-deleted-batch.md) by design | Medium: the comparison was traced, but not why that code missed its answer for deleted batches |
| 120146839 | A restored segment, sliced at offset 37, had sizes counted from 34. Those 351 bytes made `retention.bytes` delete early | No: segment restore | High: printed marks and reading. Measuring only to the high watermark does not cure it; no patch of the restore was tried |
| 51007822, 54002407, 110016788, 120003647, 120041805, 120089584, 120106109, 120150628 | A deleted `logs/` took an epoch archive, without which the partition does not recover | No: epoch archives | High: a stalled partition of each logs its missing archive. The last five were not traced further |
| 120170984 | A follower waits for its own lost archive | No: epoch archives | High: it ends in `LoadingEpochs` |
| 110032455, 120073460, 120087545 | A forced leader of a compacted partition lost `logs/`, and its repair takes nothing from replicas that have the records | No: compaction | Medium: every such replica has an older base epoch. The refusing rule was not confirmed |
| 120016430, 120163715 | The logs end equally, but a follower's compaction horizon stays above its leader's | No: compaction | High: dumped state |
| 120057160 | One replica never completes its compaction pass | No: compaction | High: dumped state |
| 120005084, 120176924, 120188212 | The simulated `read_committed` consumer reads 25 offsets a second, and needs over 30 s after seeking back | No: that simulated client | High: it advances until the end, and the stable offset is the log end |
| 76102845 | Resembled 110032455 | Probably not: compaction | Low: it passes on the only build that is left |

## Its fixes

| Fix | Here |
|---|---|
| A bound of deleted timestamps (43001960, 43055224) | Superseded by [retries on proof](bug-renumbered-retry-stored-twice.md), which stores such a bound too |
| The backoff before lost producer state is given up (42003181, 43025609) | [Ported](bug-inherited-repair-backoff.md) |
| A follower that missed an expiry at feature version 1 (42008082) | Superseded by [another rule](bug-expired-damaged-batch.md), from feature version 3. `MissedExpiryTest` is ported; the follower here deletes only what no replica can repair |
| The slow mark after separate incidents (42016286, 42017760) | [Ported](bug-slow-mark-after-separate-incident.md) |
| The deadline of an unreadable offsets log | [Ported](bug-unreadable-log-deadline-survives-repair.md) |
| A forced leader dropped its producers silently | Superseded by [marking lost producers](bug-retry-after-lost-producer-snapshots.md) |
| Repaired neighbors as evidence | [Ported](bug-only-copy-refused-after-partial-repair.md) |
| A lost lineage taken for an epoch that never started | [Ported](bug-lost-lineage.md) |
| An elected leader cut at its high watermark | [Ported](bug-elected-leader-cut.md) |
| An unassigned replica truncated inside a batch | [Ported](bug-unassigned-replica-log-start.md) |
| A missing newest WAL file (43053809) | [Ported](bug-missing-newest-wal-file.md) |
| A new cluster on empty controllers (43033691) | Superseded: [a new cluster needs three brokers](bug-recovery-from-lost-brokers.md) |
| The first majority | [Ported](bug-first-majority.md) |
| Delayed administrative changes | [Superseded](bug-delayed-admin-request.md) |
| Versioned operator responses | [Superseded](bug-slow-brokers-hidden-by-failed-query.md) |
| A failed broker stays listed for librdkafka | [Superseded](bug-shrinking-broker-list.md) |
| A setting with two values | [Ported](bug-setting-with-two-values.md) |
| Stricter checks: pruned epochs, Raft's `ParserFuzzTest`, `RebuildScenarioTest`, `RebalancePlannerTest`, pipelined batches in `ProducerSequenceTest` | Ported |
| `ConflictCheck` ignores a predecessor that arrived later (54004464) | Superseded: that check was rewritten for retries on proof |
| `LineageReporter` on an empty history (120072763) | Does not apply: only an archive gives an empty history a first index of 1 |
| Three faults of epoch archives, and the empty follower that missed its first epoch | Do not apply: no archives |
| Faults of transactions, compaction and its checks, protected groups, cluster-wide defaults, flood control, and followers on a congested network | Do not apply: each needs that feature or its signal |
| Authorized operations, synonyms, Kafka's error codes for three bad inputs, the name of an unknown topic ID, refusing Fetch of `__consumer_offsets`, Fetch at a follower for `@platformatic/kafka` | Not ported: closer to Kafka, but no promise requires them |
| `ScrubOverdue` for any interval, and an alert on a stalled scrub | Not ported: a new metric and alert. Our rule states that it assumes the default interval |
| Frozen producers' reservations, and the other changes of `failover-at-full-rate.md` | Not ported: speed work |
| Automatic commits in `OperationsTest`, and `ImplicitAcknowledgementTest` | **Not ported**, although they apply. Both need real processes |

Of that journal, `open-seeds.md`, `missing-files-and-first-majority.md` and the last section of `promise-check.md` were read in full. Most other pages were only searched.

## Seeds of released code

A seed reproduces only at its commit, so scenario tests are the evidence, unless stated.

| Commit | Seeds | State |
|---|---|---|
| 60f67e3 | 700002543 | [Fixed](bug-slow-mark-after-separate-incident.md); it passes there with that fix |
| 60f67e3 | 700025283 | [Fixed](bug-lost-lineage.md) (D34) |
| 60f67e3 | 700009419, 700049938 | [D25](bug-emptied-replica-as-evidence.md) and [D33](bug-emptied-followers.md) on their path are fixed. In both, a forced leader's only copy of some already deleted records was damaged, and it discarded them. A forced leader still may, but the partition then stays offline until another election is forced (`DamageTest.forcedLeaderThatDiscardsDeletedRecordsIsReplacedOnlyByAnOperator`). The fixes were not tried on these seeds |
| 86b035a, 7adf03d | 42003181, 42008082, 42016286, 42017760, 43001960, 43025609, 43033691, 43053809, 43055224 | Each has its row in the previous table |

## New seeds

| Seeds | Code | Failed |
|---|---|---|
| About 3,490 from 800,000,000 | e1f2f3e3 | 4 |
| About 5,000 from 800,010,000 | a1b6fe9d, with the fixes of the slow mark, the recoveries and the simulated producer | 2 |
| About 2,980 from 800,030,000 | ccee0373, with the later fixes of this page | 1 |
| About 4,770 from 800,060,000 | b8c530c6, likewise | 0 |
| About 3,830 from 800,090,000 | 958157c0, likewise | 0 |
| About 4,460 from 800,120,000 | 1ecac4b5 | 0 |
| About 35,600 from 900,000,000 | 3b83173d | 20 |
| About 40,100 from 900,100,000 | 99531329 | 9 |
| About 37,200 from 900,200,000 | 43fb722b | 10 |
| 100,000 from 910,000,000 | 193e40d8, the code of 0.3.1 | 24 |

The campaigns before that of 0.3.1 were stopped for newer code, so none of them ran its coverage check. These are too few seeds to exclude faults as rare as those of the first table.

| Seeds | Cause | State |
|---|---|---|
| 800001228, 800001434, 800003349 | **The simulated producer.** After expiring a record, it closed the holes that acknowledged batches had left, and so resent stored records under other sequences of the same epoch | It keeps the epoch only if its pending sequences are consecutive. A second model confirmed that change |
| 800003083 | A sixfold slow mark | [Fixed](bug-slow-mark-after-separate-incident.md); it passes with that fix |
| 800011451, 800032223 | A producer with constant timestamps, whose sequence 0 was never stored, failed in every later epoch | Fixed in b42cf867: an empty producer entry at the log start proves that no batch was deleted. The fix was not tried on these seeds |
| 900023618 | A recovery dropped a forced election | [Fixed](bug-recovery-drops-forced-election.md); the fix was not tried on this seed |
| 800012748, 900004090 | Two logs flagged as lost after a recovery | [Open](bug-two-lost-logs-after-recovery.md) |
| 900109048 | A recovery dropped a user that was acknowledged together with earlier barriers | [Fixed](bug-recovery-drops-concurrent-change.md). The fix changes the seed's schedule, so a scenario test shows it |
| 900101149 | **The checker.** It dated a deletion by the last committed epoch, 3, although epoch 5 accepted it. The paused, deposed leader of epoch 4 then counted as a later leader | It exempts epochs that ended before the request (`RecordDeletionEpochTest`). Such a leader can serve the deleted records until it learns of its successor |
| 900203275, 900137031, 900138783 | Two or three logs flagged as lost after a recovery | [Open](bug-two-lost-logs-after-recovery.md) |
| 900001031 (0.3.0) | A broker that restarts at feature version 1 has no record of its losses, and flags every log until it rejoins. It was therefore no witness that the leader's damaged batch was uncommitted | Open; an operator can now [force the leader](bug-emptied-replica-as-evidence.md). `DamageTest` has an expected failure, which passes at version 2. A fix needs the controller's evidence in the registration's reply, and was not tried |
| 900031216 (0.3.0) | A leader without its one member heard a follower with a full disk | [Fixed](bug-leader-that-cannot-commit.md); it passes on 0.3.0 with that fix |
| 900219993 | Two empty logs after a recovery | [Open](bug-two-lost-logs-after-recovery.md) |
| 900212988, 910041444, 910042733 | A forced leader lost the only copy of records that its followers had deleted | [Open](bug-forced-leader-without-only-copy.md) |
| 900214886, 900225388 | By their timelines, the leader's copy of the retried batch was damaged when it expired | [Open](bug-conflict-after-segment-drop.md) |
| 900231775 | A deleted predecessor counted as skipped sequences | [Fixed](bug-unlisted-predecessor-taken-for-gap.md); it passes with that fix |
| 910068089, 910074124 | A follower ahead of a restored Raft leader | The crash is [fixed](bug-follower-ahead-of-restored-leader.md). With that fix the second passes, and the first needs `cluster recover` |
| 910002350, 910032820, 910073084 | All three copies of a broker's identity were damaged, and it refused to start | The refusal is correct; the simulated operator does not empty that disk |
| 910020039, 910020871, 910028110, 910040995, 910060031, 910063116 | Two or three logs flagged as lost after a recovery, by the controller's reports | [Open](bug-two-lost-logs-after-recovery.md) |
| 910003305, 910006037, 910067611 | Controllers with restore markers waited for an emptied broker | [Open, except for the cause of 910006037](bug-restore-marker-delays-activation.md) |
| 910085209 | As 900001031: the followers restarted at feature version 1, and flag their intact logs | Open; one forced election keeps every committed record |
| 910098775 | A reassignment never completed | [Fixed](bug-reassignment-stalls-after-deferred-removal.md); it passes with that fix |
| 910054778, 910080742, 910091517 | The refusing comparison had no digest of a batch whose damage was logged | [Open](bug-conflict-after-segment-drop.md) |
| 910046288, 910055258, 910062570 | The refusing comparison used the timestamp bound of a whole damaged segment | [Open](bug-conflict-after-segment-drop.md) |
| The others from 900,000,000 | Refused batches, and two starts without an identity file | See [dropped segments](bug-conflict-after-segment-drop.md) and the [storage leads](leads-storage.md) |

No failed seed from 910,000,000 reported a loss, a duplicate or a wrong answer. A run ends at its first failure, so each stall and refusal was also continued with
instrumented classes: a stall after its workaround, and a refusal with the check for needless refusals disabled. All then passed the remaining checks, which read every
replica in full. The three seeds with a damaged identity were not continued.
