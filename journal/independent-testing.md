# Independent testing

Each tester was a model that wrote none of the code and did not read this journal. All ran unchanged builds as separate processes on one
machine, mostly under heavy load from other work. A find repeated, and passed without its trigger. Each has a `bug-*.md` file, or a
paragraph in the file of the fix that caused it.

## Before the fixes of 0.3.0

| Part | Finds | Passed |
|---|---|---|
| Core | A WAL discarded after three read errors; a store discarded for bytes after one manifest; a full leader kept beside a slow follower; a controller that missed one broker, or was slow, stayed active; retention after a clock error | Ten histories with 550,000 records under power loss, flush failures, latency and corruption; 54 controller faults; 16 power cuts in a truncation; 280,000 producers; the scrub across a restart |
| Clients and groups | A renumbered Java retry stored twice; an assignor forgotten, members expelled and a regular expression widened in a failover or pause; two faults of large classic groups; incomplete listings; a group not found during a migration | franz-go 1.22.5 and sarama 1.62.0 under faults; groups without a quorum; 10,000 members through a failover; group ACLs; 18,126 lookups by time |
| Operator's tools | Gap batches counted by retention; three faults of `quarantine restore`; a false success of `finalize-upgrade`; commands under ACLs; two alerts; no offsets topic at the replica limit; cancelling a decommission's move; two owners as a regex member joined | Upgrade, rollback and finalization from both releases under load; backups; duplicate node IDs; expired certificates; nine alerts |

## On the fixes of 0.3.0

| Fixes | Regressions | Cases that the fix missed | Not tested |
|---|---|---|---|
| Replication and commands | 6 | 1 | Mixed clusters; re-registration under load |
| Storage | 2 | 4 | rsync; large logs |
| Producers | 4 | 2 | Go clients and Java 3.9 |
| Controller | 6 | 1 | D32, F17, F25, F26, F28, N4 and N12 were only read |
| Groups | 4 | 0 | The commit epochs of franz-go, KafkaJS and aiokafka |
| Requests and connections | 4 | 1 | Mixed clusters; the triggers of F1, F4, F11 and F16 |
| Restore, and the follow-ups in storage and replication | 1 | 5 | D25, F24, the slow mark's duration |
| The follow-ups for producers and the controller | 1 | 2 | Producers through an upgrade |

These testers also read the changes to existing tests. They judged the producers' simulated checks, the controller's `FaultSimulationTest`,
`ClusterScenario.forceElection` and `RestoreOperator` weaker than before, and those were narrowed afterwards. The last tester accepted the three of the
controller. It still found `ConflictCheck` and `ProducerActor` more lenient than the new rules need. `ConflictCheck` was narrowed once more, which no tester has read.

Two costs stay. A lone replica serves no reads ([why](bug-fetch-high-watermark.md)). After a partly healed outage of all links, the
[hand-over backoff](bug-leader-that-cannot-commit.md) delayed writes by 5.9 s instead of 2.6 s.

Under CPU contention, D4's script with kafka-python 2.3 sometimes hangs: 3 of 8 runs, against 0 of 5 without contention. When its last retry ends in a
connection reset, the client's `_fail_batch` raises "'KafkaConnectionError' object is not callable". A shortened copy of the script also timed out in
10 of 15 finished runs on 0.2.0.

## On 0.3.0

| Part | Finds | Passed |
|---|---|---|
| Histories, latency, slow disks | 6: a replayed setting change that deleted records; a commit lost at a lagging coordinator; a slow follower never joined; a deletion that deleted nothing; ISR shrinks on overloaded disks; two copies at `min.insync.replicas=3` | A soak of 21 minutes with 266 faults; nine histories with 490,000 records; 13,500 lookups by time. The checker was an earlier tester's, extended, and relaxed for the documented refusal of deleted batches |
| Stock clients | 8: `consume` crashed; admin clients conflicted with themselves; the billing example charged twice; the lost commit; refusals after an upgrade; kafka-python's admin client; DeleteRecords of over 10,000 partitions; `consume` on a slow link | Ten histories with 1.18 million records and eight libraries; 30,661 charges through 28 faults |
| Controllers and secure clusters | 9: two losses with restored controllers; a hung controller disk; unmounted directories after a recovery; wrong answers of `health` and `verify`; a cancelled move; a dropped drain; silent bootstrap servers | 107 procedures with 198,429 records, including 61 recoveries |
| The fixes that had no tester | 5: a duplicate after a clock jump; no remedy for a damaged WAL batch; a lookup on a hung disk; repeated settings; a restore beside a damaged epoch | Variants of D25, F1, F16 and F24. F11's script gave no result |

## On the fixes of 0.3.1

| Fixes | Regressions | Missed or older cases | Only read, or not reached |
|---|---|---|---|
| Storage and producers | 2, one of which stored retries twice | 0 | 0507def8; the damage paths of 4d6f7568 and ddec474a; bad inodes |
| Replication | 1 | 1 | The hand-over past a full follower; throttles |
| Groups and commands | 5 | 0 | Decoy salts; the handshake's check byte; sarama's reset |
| Controller and recovery | 3 | 1 | 0151c4ff, 48527831, bd6f32fb, 6e7268ee; fencing behind a rejecting firewall |
| The follow-ups for producers and replication | 0 | 1 | |
| Remaining leads, and group deletions | 2 | 2 | |

An independent reader judged the [changed tests](changed-tests.md).

## On 0.3.1

| Part | Finds | Other results |
|---|---|---|
| 30 brokers: the brief's three failures, a rolling restart, moves, 9,950 consumers | None that repeated | No safety violation in 1.5 million acknowledgements; the checker caught 36 of 36 planted errors. Writes stalled for up to 17 s when several replicas were cut at once, which the tester then exempted from its 5 s limit |
| The life cycle of data | 1: [a full follower's reserve](bug-full-follower-reserve.md) | No loss or duplicate in five histories with 407,000 records. Three failed their checker: two for refused retries that look like documented ones, by samples, and one for a largest timestamp |
| The fixes that had no tester | 2: retention after a clock jump; a damaged image that confirmed restored controllers | 913a31a0 passed. Three histories had no loss or duplicate, but failed for 372 refused batches, not verified as documented ones. The fixes that were only read above remain untested |

That tester also read 3a4e322a, and found its checks as strict or stricter. It found two Java cases of `DelayedAdminRequestTest` weakened by 913a31a0.

## On 0.3.2

| Part | Finds | Other results |
|---|---|---|
| Histories on 5 and 30 brokers | 2: a librdkafka consumer never read after a coordinator move; short listings omitted groups | No loss, duplicate or skip in 23 histories; the checkers caught 61 of 61 planted errors. The tester relaxed an inherited check for the documented refusal of deleted batches. Flapping whole racks on overloaded cores stalled writes for 19 s |
| Admin clients, operator's tools, and five fixes of 0.3.2 | 4: kafka-python's delayed deletion; its refused deletion, a regression; a first OffsetDelete refused; commands failed for a deleted topic | Eight histories with 528,000 records through upgrades, rollbacks, restores and decommissions. sarama was not available, and the trigger of 6322290e was not reproduced |
| Consumers, connectors, and two fixes of 0.3.2 | 2 skips in recreated topics: from a position without an epoch, and with Streams 3.9 | 244,280 lines passed once through Connect and Streams under 42 faults |

They judged the tests that those fixes had changed as strict as before. Earlier, another tester had found nothing in 10678609 and 33047a4d.

## On the fixes of 0.3.3

| Fixes | Regressions | Missed cases | Not tested |
|---|---|---|---|
| Replication and producers | 0 | 2, fixed | Throttled disks; power loss |
| Storage and clocks | 2: one fixed, and one [undone](bug-full-follower-reserve.md) | 1, fixed | A full leader's large snapshot; restarts with many extents |
| Groups and clients | 2, fixed | 0 | Custom assignors other than Streams' |
| Controller and commands | 0 | 2, fixed | Racks; a rebalance at the replica limit |
| Failure detection; upgrade from and rollback to 0.3.2 | 0 | 1, open | |
| The follow-ups | 1, [kept](bug-log-start-before-quarantine.md), since the old bug deleted records without quarantine | 0 | |
| Restore markers and incomplete offsets logs | 1, fixed in 1e1a8e75 | 0 | Real power loss; five controllers |

Another tester found nothing in 1e1a8e75. Eight of their nine runs of the inherited history checker failed, as on 0.3.2, and only for `INVALID_RECORD`. Every case
that was examined was a repeated batch in a topic with deletion, which docs/internals/producers.md allows and the promises of 0.2.0 did not.

## On 6737db46, the code of 0.3.3 without 1e1a8e75

Six histories with 788,000 records, two of them on 30 brokers, had no lost, duplicated, reordered or skipped record. Five passed; one timed out in its clean-up, and its record
then passed the checker. All 61 planted errors were caught.

| Fault on 30 brokers, with saturated cores | Longest stall |
|---|---|
| A leader of 451 partitions killed | 2.6 s |
| A crash during truncation | 3.6 s |
| A flaky network for 2 to 3 s, and for 8 s | 4.1 s and 10.0 s |

The flaky network moved leadership only once in 2 s, so it did not reach the brief's rate; on 0.3.2 it had moved two to four times. The checkers exempt, or do not bound, what
else the tester saw: classic groups stalled for up to 149 s under continuous faults, one decrease of the earliest offset, three incomplete listings, and 536 refused sends.
The tester matched them to known issues and documented refusals. Power loss, full disks, recovery, forced elections and security were not part of these histories.

Of the 128 scripts that showed the bugs of 0.2.0, 119 passed in one run. N10, N11 and [D16 with kafka-python](bug-static-member-inherits-outdated-assignment.md) failed.
Six ended without a verdict. Adapted copies of three of those (D33, D34, N1) pass, and fail on 0.2.0.

## On fc3495a4, and its fixes

| Part | Finds | Other results |
|---|---|---|
| Histories with power loss, full disks, recovery and forced elections | 1: a fatal error of librdkafka with short delivery timeouts | No loss, duplicate or skip in 14 histories with 589,899 records and 335 power losses. Four failed: two for the find, one for consumer timeouts in 85 s of outages, and one for a controller's allowed exit on a full disk. The checker exempted 1,617 refused retries, and more after forced elections. It did not check scale, clocks, security or most promises for groups |
| Clients on a secure cluster | 1: librdkafka's admin client crashes after a coordinator move, also on 0.3.2 | Only one history: 67,089 records were stored and charged once through 17 faults. Two librdkafka members stalled in it; a further tester matched that to [a dropped LeaveGroup](bug-queued-leave-group-dropped.md) by its symptom |
| Operator's tools | 2: commands succeeded on stale metadata; a cancelled rebalance succeeded | 7886cdaf, a full leader's snapshot export, and upgrades and rollbacks from four releases passed |

| Fixes | Regressions | Missed or older cases |
|---|---|---|
| Controller | 1, a loss; fixed | 1, partly fixed |
| Replication | 1 that widened an older loss; fixed for detected copies | 1, open |
| Groups | 2 skips; one fixed for record deletion, the rest by undoing part of the fix | 1, partly fixed |
| Storage and commands | 1, a stall; [kept](bug-quarantine-fills-disk.md), since the old bug filled the disk and needed no further fault | 0 |
| The follow-ups | 0 | 1, already listed: a restore over existing files still lets a leader cut acknowledged records |

On the final code, 122 of the 128 scripts of 0.2.0 passed in one run. N10 and N11 failed, and D33, D34, N1 and F11 ended in their set-up.
One of 5,000 new seeds failed: in 930002550, every batch of a producer is refused after retention and leader changes. Its cause was not traced.

## Open leads

The `leads-*.md` files have the results of earlier leads.

- @platformatic/kafka 1.35 hangs on both releases; 2.20 works. franz-go keeps failing after a topic's recreation.
- A secure `cluster start` on emptied controllers printed nothing for 100 s. `cluster recover` of 0.2.0 hangs on a cluster of feature version 3.
- Decoy salts change when `__consumer_offsets` is created and in an upgrade, while real salts do not.
- By reading: `ObservedLineages` can miss the first of two quick epochs; a lagging leader can serve a deleted topic for 800 ms.
- A broker's RSS rose from 295 to 333 MB in the last 17 minutes of the soak.
- Once on 30 brokers: writes stalled for 6.8 s after four cuts of single brokers within 2 s.
- Once: a librdkafka producer stalled for 10 s after `cluster recover`; one with a short timeout ended with "Unable to reconstruct MessageSet", which was [later reproduced](bug-librdkafka-cannot-reconstruct-batch.md).
- kafka-python's admin client keeps failing after the broker with the lowest ID restarts, probably by a bug of its own.
- By reading: a follower's log that spans a recovery election, and whose epochs are pruned, may still receive the log start before its quarantine. [It does, and lost no removed record](bug-log-start-before-quarantine.md).
- Once on 0.3.2: a kill lost a repair's WAL entry, a forced election chose that damaged offsets replica, and the partition did not recover within 60 s.
- By reading: `quarantine list` splits quarantined WAL files and extents only if a selected partition had a forced election.
- Java classic members with automatic commits stalled on their other topics while they retried a commit for a deleted topic.
- Once each: a Java member with a regular expression got `UnsupportedVersionException` from OffsetFetch during rapid topic deletions; a paused KIP-848 member
  read 30 records that its successor had committed.
- Twice: retries of undamaged batches were refused after a neighboring batch had expired while damaged, perhaps because of the read budget for digests.
