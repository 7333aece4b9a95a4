# Seed campaigns during the work on 0.4.0

45,000 new seeds ran on successive builds, all before the retention time and the exit reports: 400001000 to 400036999, and 410000000 to 410008999. 27 failed.

| Seeds (build) | Symptom | Diagnosis |
|---|---|---|
| 400028170 (a92e9973) | A compacted replica kept superseded records | A WAL newer than its manifest. Fixed in c3b67e6a |
| 400001544, 400001868, 400005592 (1c94c8bd), and later ones with this symptom | Every batch of a producer fails | The bound of dropped timestamps was 15 to 35 s ahead after a clock jump, apparently from transaction markers. Those now take at most the retention time; the seeds were not rerun |
| 400001359, 400005054 (1c94c8bd), 400032187 (f4e04363) | A partition stays offline | The first two: [two lost logs after a recovery](#two-lost-logs-after-a-forced-election), a documented wait. The third was not rerun |
| 400009995 (c1b6b250) | A recovery lacks an acknowledged user | [A majority of one broker](#a-majority-of-one-broker) had acknowledged it. Fixed |
| 400013496 (2202f89e) | A broker refuses to start | Faults hit every copy of its identity. The simulated operator now empties that disk |
| 400002010 (1c94c8bd), 400015785 (2202f89e) | A needless `INVALID_RECORD` | Not diagnosed |
| 410000864, 410002896 (9a571778), and the others | Stalls, also of transactional clients | Not diagnosed |

## 50,000 seeds on a54ed20a

Seeds 500000000 to 500049999 ran on one build. None showed a lost, duplicated or skipped record, a wrong answer or a loss of acknowledged metadata. Nine failed a check of progress.

| Seeds | Symptom | Diagnosis | State |
|---|---|---|---|
| 500020544, 500029948, 500036120, 500036576, 500045328 | A transactional producer stalls for 5 s | [A relayed refusal was ignored](bug-relayed-refusal-ignored.md) | Fixed; [not all were rerun](open-seeds.md) |
| 500038060 | The same, while a broker is paused | [The simulator's model of the watchdog](open-seeds.md) | See there |
| 500028478, 500036413 | A partition stays offline | [Two lost logs after a recovery](#two-lost-logs-after-a-forced-election) | A known wait. Both pass on this build with the operator added |
| 500047572 | The controllers halt after each recovery | [A barrier that no broker had stored](#a-barrier-that-no-broker-had-stored) | Fixed; passes on this build with the fix |

Later builds have had far fewer seeds:

| Build | Seeds | Failed |
|---|---|---|
| 1df3362c with the simulator change of 775f51cf | 520000000 to 520003999 | 520001622: [a deletion was acknowledged before it applied](#a-deletion-that-was-acknowledged-before-it-applied). Fixed |
| The same | The first 1,500 from 530000000 that allow both forced elections and restored controllers | None |

## 50,000 seeds on a1ab8b23

Seeds 600000000 to 600049999 ran after the last fix of a known loss, and before the work on stalls and speed. Ten failed. None lost or duplicated a record.

| Seeds | Symptom | Diagnosis |
|---|---|---|
| 600040400 | **Wrong answer:** a `read_committed` Fetch had records above the last stable offset that it stated | A forced election made the log recompute its open transactions while a disk read was in progress, so that offset fell to 0. `FetchCursor` now drops such records, and the seed passes on that build with the fix. No deterministic test covers it |
| 600005851, 600006907, 600026920 | A partition stays offline after `cluster recover` | The documented wait for ambiguous logs. The simulated operator now follows that runbook, and the first two pass on that build |
| 600008801 | No active controller for 30 s | By its log, the known issue of a controller with copied files |
| 600000816, 600015279 | A needless `INVALID_RECORD`, in runs with forced elections and deleted records | Documented limits that the checker does not accept. In the first, every replica had lost the producer state. In the second, timestamps were constant, and the leader could not list the deleted batches |
| 600008400, 600048020 | A new transactional instance does not initialize in time | The first passes on that build with the two later fixes of call links; it was not traced. The second is [an endless repair](bug-endless-repairs-of-compacted-logs.md), now fixed |
| 600039305 | A replica does not become in sync | [Another endless repair](bug-endless-repairs-of-compacted-logs.md), now fixed |

## 50,000 seeds on d46dc029

Seeds 610000000 to 610049999 ran after the work on stalls, Metadata responses and the controllers' restart. Four failed.

| Seeds | Symptom |
|---|---|
| 610044527 | **A duplicate.** The records below 62 were deleted, both ISR members stopped, and the restarted leader appended the record of offset 58 again at 80. Fixed; see bug-renumbered-retry-stored-twice.md |
| 610022224 | A partition stays offline. A follower emptied its log to follow a forced leader, which lost its disk before that follower had rejoined the ISR. No member had its log, so R8 rightly waits for a forced election. The simulated operator now runs it, if the highest log has every committed record (`ForcedElectionScenarioTest`). The restored controllers played no part |
| 610027012 | A transactional producer stalls for 5 s. `CallChannel` kept a half-open link to a broker's earlier process for its timeout of 5 s, and the only relay was then paused. A link now ends with its peer's incarnation (`TransactionRelayTest`) |
| 610048432 | The same symptom, from the simulator's model of the watchdog, as in [500038060](open-seeds.md): each new instance waited 1.5 s for a broker that had been paused for longer. The model now counts from the start of the pause, as `WatchdogProcess` does (`WatchdogModelTest`) |

## A deletion that was acknowledged before it applied

8053903d made a leader sync its own metadata before it raises its log start, so that a recovery cannot undo an expiry. DeleteRecords was still answered once any
majority had persisted it, so a leader with a slow disk kept serving the deleted records. The handler now raises the log start before it answers.
Delaying the answer until that sync was rejected: the majority already makes the deletion durable. The seed passes with the fix, and `RecordDeletionEpochTest` fails without it.

## A barrier that no broker had stored

A restarted broker received index 45, but stores and publishes nothing below the index of its registration, 48. The controllers were then restored. Each recovery read the
broker's stored image, with barrier 12, while its report required barrier 13 of the received one and so halted the controllers, until that broker would restart.

The broker now requires only the stored image's barrier, as it would after a restart (`MetadataReplicaTest`). The first attempt stored every received image. It was dropped
unmeasured, because an emptied disk could then hold an image older than its registration, and confirm restored controllers with it.

## A majority of one broker

A forced election removes the failed brokers from the majority that persists an operator's changes. In seed 400009995 the survivor then acknowledged a user alone.
Its disk and all controllers were emptied, and the recovery succeeded from the other two brokers' older images. Producer IDs and record deletions had the same exposure.

| Option | Result |
|---|---|
| Exempt this case in the checker | Rejected: only one broker's disk was lost, and the operator had declared none lost |
| Keep the failed brokers in the majority | Rejected: the forced election itself could not complete |
| Refuse every other change while there is one member | Rejected by reading: it would also refuse changes in a new cluster until its second broker has joined |
| **Refuse unless another broker is live or all are declared lost, and hold the replies until a second member has persisted the change** | Chosen. Holding also covers a change that was pending at the election |

A single broker accepts no writes, so clients lose nothing by the wait. The rule has two tests in `BrokerQuorumTest`, but no model, and no mutation: one seed in
45,000 reached the case. The forced election itself can still be lost with that disk, before any write.

`RecoveryWithoutCopyTest` then failed. It had passed only because the broker's allocation of producer IDs, now refused, appended entries after the election.
A recovery ignored the controller's last entry, which can be uncommitted, and so missed that the election was acknowledged. It now reads the stable barrier
from that entry too, because a majority has persisted a barrier before any entry says so. A controller that lacks the entry still cannot know.

## Two lost logs after a forced election

In seeds 400001359 and 400005054, one replica's disk was emptied, and another emptied its log to follow a forced leader. All controllers were then restored.
That is the [known wait](bug-two-lost-logs-after-recovery.md) for a forced election, which the simulated operator never ran. `OfflinePartitionOperator` now does, but
only in that state, and only if the highest log has every committed record. Both seeds pass on 1c94c8bd with that operator added.
Its first version omitted `broker declare-stopped`, so the election of seed 500036413 was refused. Seed 410002896 (9a571778) has the same pattern, and was not rerun.

## Coverage of orphaned transactions

Only 10 of 12,500 seeds reached `transaction_orphans_total`, so the coverage check of 2,000 seeds would fail on about one build in five.

| Change, cumulative | Seeds per 2,000 that reach it |
|---|---|
| None | 1.6 |
| A forced election waits for an open transaction, once one has committed | 3.3 (11 in 6,705) |
| It also waits before the first commit, when most elections that succeed begin | 4.7 (52 in 22,009) |
| Every sixteenth seed includes forced elections | 13 (seeds 1 to 2,000) |

## Expiry before a retry

Seed 934 failed on 60bb0872. A broker's `logs` directory was deleted just before it was elected. It expired a batch 100 ms later, without a digest, and then
refused the batch's retry. Waiting only for known damage would not have helped, because no read had found that damage yet. `ExpiryDelay` therefore starts
expiry 500 ms after an election, and then waits up to 1 s for a repair. The seed passes, but the delay also shifts its schedule, so that proves little.
A later retry of such a batch still fails, which remains a known issue.

The first version measured the delay from the moment at which retention was enabled, and so delayed a new `retention.bytes`; `ExpiryPacingTest` caught that.

## With shards, undelete and tiered storage

On 34cad19d, 18,570 seeds from 710000000 on had six failures, and none was a loss, a duplicate or a wrong answer. Each run of 1,000 seeds ended at its first failure; `--max-failures` avoids that.

| Seeds | Failure |
|---|---|
| 710002912, 710006304, 710007896, 710016072 | A transactional batch gets `INVALID_RECORD`: [a rebuilt leader lacked the open transactions](bug-retry-of-deleted-transactional-batch.md). Fixed |
| 710001792 | Consumers of a tiered topic do not reach the end in time; not diagnosed |
| 710008258 | A partition stays offline: [a broker was restored to before a move between shards](bug-restored-broker-before-shard-move.md). Fixed |

Further campaigns ran while those were fixed. None had a loss, a duplicate or a wrong answer.

| Build | Seeds | Failed |
|---|---|---|
| 34cad19d | About 10,500 from 720000000 | 720002264 and 720008848: `INVALID_RECORD` of a transaction. 720005889: the restored broker. 720000904: below |
| With the open transactions in snapshots | 10,586 from 76000000, most with transactions and compaction | None |
| bd0bd211 | 6,926 from 730000000 | 730005356 exceeded two minutes of real time on a saturated machine, and passes alone |
| 11b6d02b | 3,658 from 740000000 | 740003155: below |
| 0f5e539c | 13,381 from 750000000 | 750002324, 750006427 and 750011504: below |

| Seed (build) | Symptom | Diagnosis |
|---|---|---|
| 720000904 (34cad19d) | A new, empty partition stays offline after a recovery | [Two flagged logs](bug-two-lost-logs-after-recovery.md), the known wait. One disk was lost. The other store was new to the controllers, and its broker stopped before the flag was cleared |
| 740003155 (11b6d02b) | A consumer stops at a damaged batch, and a replica cannot catch up | A chunk had two batches. One replica had two flipped bits in the first, the other in the leader epoch of the second, and the third lacked both. The intact first batch needs its neighbor's repaired copy as evidence, and that comparison included the leader epoch. It no longer does (`RangeRepairTest`), and the seed passes on that build |
| 750002324 (0f5e539c) | The upgrade is not finalized | **In the simulator.** The set-up of a partial failure sent one request, which was rightly refused while a stopped proxy still cut off a controller. It now repeats it within the same limit, and the seed passes on that build |
| 750006427 (0f5e539c) | A partition stays offline after a recovery | [Two flagged logs](bug-two-lost-logs-after-recovery.md), the known wait. One disk was emptied, and a reassignment then added a broker whose intact disk the recovered controllers had flagged, presumably because their image lacked that broker |
| 750011504 (0f5e539c) | Transactions stall for 5 s while a leader is cut off from their coordinators | The only relay's idle link to that leader had gone silent. 474e7708 reopened only the first hop's link; now both are (`TransactionRelayTest`), and the seed passes on that build |
| 75900629 (164cf42a) | A partition stays offline | The operator forced the election of a replica whose files were lost, and the others emptied their logs to follow it. It needs another forced election, which the simulated operator withholds because no log is complete |
| 75900461 (164cf42a) | No active controller after a restore of all | **In the simulator.** The Raft leader asked for `cluster recover`, and the simulated operator read only the controller's own requests. It now reads both, and the seed passes on that build |

## The final build

On 74670e34, seeds 1 to 2,000 pass with the coverage check, and all 83 seeded mutations are detected. Of the 50,000 new seeds from 810000000,
one failed. None lost, duplicated or skipped a record, or gave a wrong answer.

| Seed | Symptom | Diagnosis |
|---|---|---|
| 810018448 | A transaction's batch "is a duplicate or out of order" | **In the checker, and open.** A forced election removed all five batches of an ongoing transaction. The client had the acknowledgement of only the last, and retried the other four. The checker compared their new offsets with the removed one. With that acknowledgement dropped and an abort required, the seed passes: the transaction is aborted, and consumers drop its batches. `TransactionForcedElectionTest` has the case. The checker was not changed |

## The time of the mutations

`MutationTest` took 580 s on five cores of a busy machine. Each mutation ran its seeds in groups of one per core, so most of a group was wasted after an early detection.

| Change | Effect |
|---|---|
| A scenario detects the stale commit of a pointer | Its first detection was near the 450th seed of a budget of 1,000, and took 154 s |
| The mutation that ignores a bucket's claims accepts the checker that fires first | Its first detection was the 799th seed, of 2,377 for all mutations. Removing it was the first remedy, but its expected text had only filtered out earlier detections |
| A scenario detects a hidden topic that keeps its epoch | Its first detection moved from the 58th to the 451st seed between two builds |
| Threads take different mutations (`DetectionSearch`) | 0.21 s per needed seed, from about 0.34 s; one run each, under different load |
| `UndeleteFault` lists no disks after each step | It had 8% of a campaign's samples; the gain was not measured. The rest of the profile is flat |

On 9949c8c8 the test took 149 s on 13 cores, and the latest remaining detections were the 127th, 120th and 98th seeds. `MutationCallSitesTest` finds a removed call site without running seeds.
