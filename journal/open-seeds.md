# Open seeds, and the second reading

The [promise check](promise-check.md#check-of-the-new-data-path-storage-format-and-quorum) left failing seeds, two unexplained
acknowledgements, and fixes and test changes without a second reader. A model that wrote none of those did this work. Its own fixes
have had no second reader.

## Seeds

Each fix has a direct test that failed first. All seven seeds pass with the fixes applied to their commits, under unchanged checks.

| Seeds | Cause | Fix |
|---|---|---|
| 43001960, 43055224 | Only timestamps tell a new batch of a higher producer epoch from a renumbered copy of a deleted one. The bound for deleted records was their append time plus an hour, so new batches failed, eight for each leader | The log stores the highest deleted timestamp, and snapshots carry it. Inside a retained segment, the chunk's counts |
| 42003181, 43025609 | The six attempts before giving up lost producer state inherited a backoff of 5 s from earlier repairs | The backoff restarts, so they take 6.3 s, as after fresh damage |
| 42008082 | Feature version 1 does not encode `hadRetentionLimit`. A follower that had missed an expiry refused the log start for good, and nobody could repair below it | It takes the log start once every replica has said that it lacks a damaged batch below it |
| 42016286, 42017760 | Two unrelated slow periods counted as a broker that is slow because it leads | The mark only doubles if the broker led for 10 s in between |

The new field shifts no seed: with the field but the old bound, the first two fail at the same steps as before.

| Rejected | Why |
|---|---|
| A timestamp for each producer | Exact, but it grows every producer entry, and the index has no timestamp per batch |
| Setting `hadRetentionLimit` on all topics at finalization | An upgraded topic without retention would lose the followers' check of the log start for good |
| A longer limit in the simulator for the slow broker | It hides a minute without a spare replica |

Wrong guess: that the forced election caused 43055224. The producer only met several leaders in turn.

Remaining: a batch that is no newer than the deleted records can still fail. `ConflictCheck` judges that at the time of the response, so it
can still report a correct answer if a delayed predecessor is appended in between, as in 43001960. A follower that missed an expiry before
finalization keeps those records while they are intact.

## librdkafka's implicit acknowledgement

`rd_kafka_handle_idempotent_Produce_success` reports all queued messages before a successful batch as delivered, without an offset.
`ImplicitAcknowledgementTest` reproduces that: a proxy turns the first batch's success into `NOT_ENOUGH_REPLICAS_AFTER_APPEND` while the second is
in flight. A leader sends that error whenever a follower disconnects, which `ProducerErrorTest` causes. Dropping a response would not do: the client then
reconnects and retries both.

It would be a loss if a batch succeeded while its predecessor is absent. A leader appends after a gap only if the batch is *repeated* on one connection with
no lower batch in between, and librdkafka always resends the predecessor first. So every retriable refusal of the predecessor must end that state:

| Refusal | Ends it by |
|---|---|
| Sequence policy, full disk, too few replicas, timeout of a comparison | `RetryState.removeRefusalsFrom` |
| Append timeout, follower disconnect, unconfirmed leadership | `SequencePolicy.clearRefusals` |
| Another leader or epoch | A new policy |
| CRC error, decompression budget | `Session.renewConnectionId` |

No other path was found. `ProducerSequenceTest` sends that client's pattern under random faults, and fails without the last row. The two original
records cannot be examined any more.

## Product fixes

| Commit | Verdict |
|---|---|
| 0d6149fb, fetch sessions | Right. Kafka's `FetchManager` gives the same error, and the Java client handles it. No real client has run into it since |
| 86b035a3, abandoned deletions | Right, but only if the broker has seen the disconnect, as documented |
| 4311ea86, draining | Right. Its change to `PartialFailureCheck` frees the disk only where no leader could commit, and keeps the limit |
| 052189bd, unreadable offsets log | The deadline survived a repair, so any later read failure moved the leader at once. Fixed |
| 9d2d7ea1, salvage | No fault found. Each new rule needs a second header that agrees in position and offset |
| 06014b71, forced leader | Right. With a damaged snapshot it dropped all producers silently; that now counts in `storage_producer_state_losses_total` |

## Changed tests

| Test | Verdict |
|---|---|
| `RebuildScenarioTest` | Five is right for its batches, which are sent in parts: the log being sent holds none of the four reads. A new case with small batches has the limit four |
| `RebalancePlannerTest` | The peer limit is the cause: without it both large cases reach 98%, which is now asserted. With it they reach 93.3% and 86.9%, and the limits are now 93 and 86 |
| Checks of pruned epochs | **Weakened.** They trusted any pruned prefix, also one with retained records. `ReplicaChecker` now refuses that; pruning to the high watermark fails seed 1 |
| `OperationsTest` | **Weakened.** Its classic group commits automatically again, and those commits are now checked too. The default partitioner runs only in the client, and was not restored |
| Raft's `ParserFuzzTest` | **Weakened.** It had stopped mutating messages of version 1. Restored |
| Other Raft tests | As strict. Three voters keep their 400 seeds. The emptied voter's test stalls the disk later, with the same assertion |
| `PacedTaskTest`, `ClusterChangeTest` | Exact values of the new behavior |
| `ModelChecker` | As strict. At version 2 it repairs a flipped bit before it compares, so reads of such damage run at version 1 and in `RangeRepairTest` |

## Load generators

`VerifiedLoad` has no send or poll loop of its own: it drives the benchmark's clients. `RecordedLoad` drives those of the history recorder. The two pairs of
clients have about 210 lines each, and share only their calls of Kafka's API. They differ in record format, pacing, shutdown, synchronous or asynchronous commits, and whether
a revocation commits. Merging them would change the workload of fault tests, and make the offline check depend on the code that it checks. They stay separate.

## Campaigns

| Seeds | Commit | Failed |
|---|---|---|
| 44,000,000 to 44,009,999 | b525fe85, cb200752 | 4: fault 1, and three that damaged the last copy of a batch after the other replica had lost its manifest. That is outside the fault model, and no longer drawn |
| 45,000,000 to 45,007,999 | 1c9be80f | 16: fault 2 thirteen times, fault 3 three times |
| 46,000,000 to 46,007,999 | 3ef581cd | 1: fault 4 |
| 47,000,000 to 47,003,999 | The same, with fix 4 | 0 |

| | Fault | Fix |
|---|---|---|
| 1 | Two flipped bits in a leader epoch leave every batch of a chunk intact, so only equal neighbors show whose chunk it is. After a partial repair they were outside the request, and the only copy of a batch was refused forever | The neighbors' repaired copies count too |
| 2 | A lookup in an unloaded epoch archive threw after the cursor had moved, so an emptied replica never got its first epoch | The cursor moves after the last lookup |
| 3 | The send after that load referred to cached batches, which were evicted before the response was encoded | It queues the subscription again. Only the seeds test this |
| 4 | **P3.** After a recovery, a forced leader took an epoch with a lost lineage for one that never started. It kept an uncommitted tail at offsets where consumers had read other records | It cuts at its high watermark, as for a pruned lineage |

Each failed seed of these four passes with its fix. Three of the four campaigns found something new, so more seeds probably would too.

## The last campaign

| Seeds | Code | Failed |
|---|---|---|
| 110,000,000 to 110,040,011 | 3860e7aa | 6: fault 5 twice, fault 6, and three open ones |
| About 4,500 from 76,100,000, all with compaction and transactions | With fixes 6 and 7 | 1: 76102845, which also fails on 3860e7aa |
| 3,500 from 76,202,000, and about 7,200 from 111,000,000 | With fixes 5 to 7 | 0 |

The last two rows also had the archive repair that is rejected below.

| | Seeds | Fault | Fix |
|---|---|---|---|
| 5 | 110016520, 110029980 | **Atomicity.** A follower compacted an aborted batch away, a forced election removed its marker, and the prefix copy restored the batch. The follower's transaction table lacked it, so as leader it wrote no abort marker, and the producer's next commit covered the batch | A change of the base epoch recomputes the table |
| 6 | 53001885, 110001510 | **The check.** It expected the divergence after the last record that the consumer had received. The logs also agreed on the compacted batches after that one | `ConsumerActor` records the epochs of batches that a fetch omits. It still accepts only one offset |
| 7 | 54004464 | **The check.** The leader failed a batch whose predecessors were deleted, as documented. The response waited for a commit, and a delayed request appended a predecessor meanwhile | `ConflictCheck` ignores a predecessor that both arrived and was appended after the request |

The scenario tests of 5 and 6 fail without their fixes, and 7 has a unit test of both conditions. 75000646 and 100015740 had the report of fault 6 on earlier
commits, but no longer fail on 3860e7aa.

| Rejected | Why |
|---|---|
| Completing a lost epoch archive from the controller's lineage | It made 51007822 and 54002407 pass. But the controller keeps at most 80 epochs and a production replica keeps more than that in memory, so it would act almost only in the simulator |
| Treating a batch as aborted in `AbortSearch` if its producer's next batch follows an offset gap | If the producer never writes again, the batch stays undecided. Not built |

### Still open

All are failures of progress, and all reproduce on 3860e7aa.

| Seeds | Diagnosis |
|---|---|
| 51007822, 54002407, 110016788 | The leader lost its epoch archive, and no other replica has the archive's last epoch. The followers need the archive to catch up. The seeds have 2 or 3 resident epochs; in production every other replica must be empty, or at least 170 epochs behind |
| 110032455 | The forced leader of a compacted partition lost `logs/` before any follower had copied its prefix. The followers wait for that copy, and the leader's repair takes nothing from them. Probably `RepairAdmission` refuses them for their horizon; not confirmed |
| 76102845 | Similar log lines: `logs/` was deleted, and two prefix copies wait. Not analyzed. It passes with fix 5, which may only shift it |
| 110027234 | Two of three replicas had their disks emptied in turn, and then all controllers. Both had caught up, but still reported `logLost`, so no recovery election was decidable. A forced election should end that; not tried |

## 200,000 seeds

An earlier run of 62,000 seeds from 100000000 on 567de32d had 30 failures, 29 of them on compacted topics. This one is 120000000 to 120209999 on 47373596.
The slowest machines did not finish, so 202,668 seeds ran, and 26 failed.

| Seeds | Fault | Fix |
|---|---|---|
| 120114858, 120196986, 120204383 | **P1.** A forced leader lost its disk before any follower had joined it, and the lineage had been pruned past the followers. The follower that was then elected cut its log at its own high watermark, as a forced one must, and so removed committed records | Only a forced leader, or one whose lineage a recovery lost, cuts there. The scenario test has the default limits, and fails without the fix |
| 120072763 | A history without resident epochs ended the broker after a metadata recovery | `LineageReporter` reports nothing for it. Only the seed shows this |

With both fixes, 203,015 seeds of the same range had no new failure. The fixes had no second reader. These 22 stay open:

| Seeds | Report |
|---|---|
| 120146839 | **P1.** `retention.bytes` deleted a batch before it was due, on a leader that had restored its segments after a lost manifest and then had a flipped bit. We suspect the estimated sizes of a repaired range (`RangeReplacer`). Not confirmed |
| 120172505 | P4: `INVALID_RECORD` on a compacted topic. Not analyzed |
| 120043139, 120058871, 120126760 | P5: a producer stalled for more than 5 s. Not analyzed |
| 120005084, 120176924, 120188212 | A `read_committed` consumer did not reach the end. Not analyzed |
| 120003647, 120014274, 120016430, 120041805, 120057160, 120061282, 120073460, 120087545, 120089584, 120106109, 120150628, 120163715, 120170984, 120208813 | Other failures of progress. Not analyzed. The second run did not report 120087545 and 120163715, and may not have reached them |

## Refusals and stalls of 0.4.0

| Seeds (build) | Symptom | Diagnosis |
|---|---|---|
| 400002010 (1c94c8bd), 400015785 (2202f89e) | A needless `INVALID_RECORD` in a new producer epoch | Below the compaction point, the cache's index gave no timestamp bound, so a deleted batch counted as a possible original. `c03d008e` had fixed that; both seeds pass on their builds without that branch |
| 410000864 (9a571778), 82500067 (15996f72); 500020544, 500029948, 500036120, 500036576, 500045328 (a54ed20a) | A transactional producer stalls for 5 s | [A relayed refusal was ignored](bug-relayed-refusal-ignored.md). Traced in all but the first. All but the last were rerun with the fix, and pass |
| 410002896 (9a571778) | A `read_committed` consumer stays in an offset gap | The partition had no leader after a forced election and a recovery. That consumer was only one of six stalled clients |
| 400001544, 400001868, 400005592 (1c94c8bd) | Every batch of a producer fails | Confirmed: all three pass on that build if markers have no future timestamp. `MarkerTimestampTest` fails if a marker takes the wall clock |
| 500038060 (a54ed20a) | A transactional producer stalls for 5 s while a broker is paused | **In the simulator.** Three successive instances each waited 1.6 s for the paused broker, and the first two lost their transactions to the timeout. `SimulatedClient` counted the watchdog's 1.5 s from each instance's start, whereas the real one then resets new connections at once. It now counts from the start of the pause; this seed was not rerun |
| 520001714 (15996f72) | Every batch of a KafkaJS producer fails | **Open.** A forced leader's snapshot file was missing after a restore of its disk, and the followers' log starts were above its log end. So no replica had the producer state, which is a documented limit that `ConflictCheck` does not accept |
