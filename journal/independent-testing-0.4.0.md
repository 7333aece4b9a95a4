# Independent testing of 0.4.0

A model that wrote none of the product code ran unchanged archives as separate processes, on five cores of one busy machine: three or four
brokers and three controllers. The clients were Java 4.4 and 3.9, Kafka Streams 4.4, confluent-kafka 2.14, kafka-python 2.3 and KafkaJS 2.2.
They had default timeouts, except for KafkaJS's retries and a 10 s session in Streams. The scripts are not in this repository.

## Promises and checks

| Promise | Check of the recorded history |
|---|---|
| An acknowledged record keeps its offset and content, once and in order | Every acknowledgement and every read agree with a final read |
| A consumer skips nothing | Each group, with automatic commits, received every record |
| Transactions are atomic and `read_committed` hides aborted ones | No record is read before its commit was requested; a committed transaction is complete; its offset is the committed one |
| Compaction keeps the latest value and restores no deleted key | In repeated scans, each absent record has a committed successor or is an expired tombstone |
| Retention deletes nothing early; a protected group loses nothing | The earliest offset against send times; a group that pauses 10 s under a retention of 1 s |
| Earliest, latest and stable offsets never decrease | Continuous ListOffsets requests |
| A recreated topic reuses no offset and is not skipped | Five groups with `auto.offset.reset=latest` |
| Kafka Streams processes exactly once | One output per input, with the exact running count and sum |

The history checker detected all 15 mutations of a real history. The Streams checker rejects a loss, a duplicate and a wrong sum in every run.
The recreation checker failed before the deletion markers existed.

## Runs

| Commit | Faults | Acknowledged records | Result |
|---|---|---|---|
| ac11757c, twice | Ordinary: kills, pauses, isolation, lost responses, empty and old disks | 407,357 | Findings 1 and 3 |
| c1c26609 | Several kills at once, `cluster recover` | 322,096 | Finding 1 |
| 588cc756 | Ordinary, during an upgrade from 0.3.3, a rollback and the finalization | 388,881 | Finding 1 |
| c1b6b250 | Clients paused or cut off for 8 to 16 s; controllers killed or emptied | 193,787 | Findings 1 and 3 |
| 7c34ac6e | Reassignments, reboots, old disks | 274,154 | Passed |
| 7578e543 | Ordinary, `cluster recover` | 357,722 | Passed |
| e2f75f7a | Clocks of some or all nodes moved by 30 minutes | 270,585 | Records expired after 7.7 of 15 s: the known issue of 0.3.3 |
| c25b4dc4 | Kills and reboots during an upgrade with SCRAM | 298,279 | Passed |
| 15ae7c22 | Ordinary | 213,681 | History correct; `cluster verify` met a compaction pass four times, so the test now repeats it for 40 s |
| Draft of 9b32924f | The same clock faults and seed as on e2f75f7a | 207,364 | Passed |
| Draft of 9b32924f | Kills, empty disks and `cluster recover` during an upgrade, without transactions or compaction | 444,838 | Passed |
| Draft of 8b754aec | Lost responses and an empty disk, beside a second cluster and a build | Not checked | Failed: not healthy within 75 s. The broker's event loop stalled, and it was marked slow for 60 s |
| Both drafts, merged | Ordinary | 175,913 | Passed |

| Other check | Commit | Result |
|---|---|---|
| Streams with 12 broker kills, and one instance's state deleted | ac11757c | 151,220 outputs exact |
| Streams with reboots, isolation and an empty disk | 7de9b78d | 182,520 outputs exact |
| Streams with broker kills | Both drafts, merged | 236,880 outputs exact |
| Election after a kill; with the watchdog killed or paused too | Draft of 8b754aec | 0.1 to 0.2 s; 0.9 to 1.0 s. 0.3.3: at most 0.15 s |
| Seven recreations under faults | cda85ce3 | 28,542 records, none skipped |
| Protected groups, fencing, timeouts and defaults, through `cluster recover` | 588cc756 | Passed |
| Outages with two old disks, a dead broker, an empty disk, or restored controllers | cda85ce3, 7c34ac6e | Passed |
| Refusals, retention and deleted names around the finalization | 7c34ac6e, 7de9b78d | Finding 4 |
| The README's commands and the demo | 7578e543 | Passed |
| `cluster init` concurrently and by mistake, a listener, a quota, a backup, forced elections | c25b4dc4 | Passed |

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | KafkaJS received aborted records, without any fault | Fixed in db6b6242, and retested |
| 2 | KafkaJS restarts itself while its topic is absent, and then skipped the successor's first records | Fixed in cda85ce3, and retested |
| 3 | librdkafka's `send_offsets_to_transaction` hung after a broker was killed, in two of five histories | Mitigated in 37397162 |
| 4 | A topic that 0.4.0 creates and 0.3.3 deletes during a rollback reuses its offsets | A known issue |

Two suspicions were wrong. Records that seemed lost were aborted ones that only KafkaJS had read. librdkafka's `INVALID_RECORD` after an abort,
in the one case with a debug log, followed a batch that the client had numbered and then purged.

## Exemptions

- A transactional producer may fail, and is then replaced. KafkaJS's transactions got `INVALID_RECORD` in four histories. Its retries have new timestamps, which
  counted above producer epoch 0, on the wrong assumption that KafkaJS never leaves it. They no longer count in a transaction (`TransactionPartitionHazardsTest`).
- kafka-python's transactional calls hung after broker failures, so they have a timeout of 12 s. By its source, it drops the request if
  connecting to the coordinator raises an exception. With default settings and one killed broker, four of four producers logged that exception and hung.
- On 15ae7c22, one librdkafka abort without a flush took 60 s after leader changes, until its batches timed out. See finding 10 below.
- A transaction with an unknown outcome counts as committed if the final read has any of its records.
- Groups may receive a record again. Only the Java readers compare whole values.
- After a recreation, kafka-python can wait for its next metadata refresh, which that test shortens to 5 s.
- The histories require progress after the faults, not within 5 s.

## Not tested

Real power loss and block-level snapshots: a reboot was a kill with deleted proof files, and an old disk was a file copy. 0.3.3 also passes the
scenario with two old disks, so it does not show that the proofs are needed. Also untested: damaged or full disks, TLS, ACLs, several
principals, proxies, systemd, five controllers, upgrades from before 0.3.3, and more than about 2,500 records a second.

## Second round

Another model repeated the check after the remaining fixes, with new scripts that are not in this repository either.

### The main job with a killed broker

`bench/run-target failover` ran on an otherwise idle virtual machine with 32 AMD EPYC cores, without the AOT cache: 1,149 stock Java clients,
50,000 records a second, two cores per broker. Each run verified its 4.1 million records without a violation.
Only one met the p99 limit of 100 ms, so the others exited with 1. Their worst windows were 5 to 25 s after the restart.

| Commit | Longest stall, s | Worst window's p99, ms | CPU-seconds that the host withheld |
|---|---|---|---|
| a54ed20a | 1.46, 1.05, 0.88 | 231, 105, 149 | 209, 66, 8 |
| c22d7b2d, alternating with the next row | 1.25, 0.99 | 159, 85 | 156, 8 |
| 0.3.3 | 0.71, 0.98 | 122, 112 | 44, 5 |

### Histories

Java 4.4, confluent-kafka 2.14, kafka-python 2.3 and KafkaJS 2.2 wrote and read plain, transactional, compacted, expiring and protected topics, with
the checks of the first table. That checker detected a loss, a duplicate, a skip, an aborted read, an early expiry, a decreasing offset and a missing
latest value in a mutated history. `HistoryMain` ran beside it. Its stall limit was 60 s, because several nodes failed at once on seven overloaded cores,
so these runs do not test P5. *Small files* means checkpoints of 1 MiB, segments of 64 KiB and a scrub every 20 s.

| Commit | Faults | Acknowledged: four clients, `HistoryMain` | Result |
|---|---|---|---|
| 1df3362c | Kill, empty and old disk, isolation | 111,011; 145,000 | Passed |
| 1df3362c | Recoveries, restored controllers, clock jumps, power loss | 134,858; 165,000 | Passed |
| cd16fded | Small files, damaged and deleted files, paused clients, 16 kills | 209,896; 185,000 | Records correct; failed on a group stall |
| cd16fded | Five controllers, reassignment, flaky and refused links, power loss | 137,697; 165,000 | Passed |
| 87508e36 | Repeated power loss, with disks from before it or before a recovery | 240,009; 235,000 | Records correct; failed on a group stall |
| 510f00b5, 4b2af690 | Small files, single faults, damage | 197,386; 165,000 and 162,876; 145,000 | Passed |
| 3462f2c7, a1ab8b23 | Faults of several nodes and of controllers' disks | 160,289; 145,000 and 103,911; 145,000 | Passed |
| 3462f2c7, three runs | Single faults, one run with small files and one with four brokers | 336,355; 1,160,004 | Passed |
| cbdfbe71 | Single faults | 181,594; 145,000 | Passed |
| 846f7b0b | Small files and single faults; faults of several nodes | 154,447; 135,000 and 98,546; 115,000 | Passed; finding 10 again |

In both stalls, a KIP-848 member closed without its leave being logged, and expired up to 148 s later, because each further failover leaves it
[at least 15 s](bug-leave-lost-in-failover.md). Three earlier histories on 15996f72 ended with an error in the checker. Checked afterwards, they had no loss or
duplicate; in one, KafkaJS had not caught up when the run ended.

| Other check | Commit | Result |
|---|---|---|
| Exactly-once Streams with default settings, ten broker kills and a killed instance | 15996f72, 4b2af690 | 351,500 and 367,200 outputs exact |
| `bench --secure` at 4,500 records a second: kill, freeze, old and empty disk, replay | 87508e36 | 484,139 verified; longest stall 2.8 s |
| Retention of 20 s with clocks up to 800 days ahead, through a reboot and a recovery | 15996f72 | No expiry before 20.1 s; up to 62 s late after the recovery |
| Retention of 5 s on 1,200 partitions | 15996f72 | Expiry from 5.2 s; at most 8 s late around a kill |
| Three full disks, then a size or time limit | 510f00b5, 4b2af690 | Writes resumed after about 6 s |
| Two old disks with and without proofs, restored controllers, an abandoned disk, `cluster init` by mistake, `declare-lost`, no free inodes | 15996f72 to 4b2af690 | Passed |
| Upgrade from 0.3.3, rollback and finalization under load | 1df3362c | Passed |
| The unit's user, read-only paths and runtime directory, applied with `unshare` and `setpriv` | 3462f2c7 | Passed; finding 9 |
| 23 recreations under faults, five groups | 1df3362c, 510f00b5 | None skipped; two other runs gave findings 6 and 11 |
| Group listings of three clients under faults; 57 restarts of classic members | a1ab8b23, 515b33de | 2,363 complete, 62 errors, none incomplete; no record skipped |

| | Finding | Outcome |
|---|---|---|
| 5 | `broker declare-stopped` always failed with an exception | Fixed in cb30ca02, and retested |
| 6 | A group that was empty at a topic's deletion skipped the successor's records | Fixed in a02a500d, and retested |
| 7 | `cluster health` named no remedy after all brokers had moved | Fixed in aed4d70e, and retested. A clean stop also needs the declaration, if the controllers stop first or at once |
| 8 | With one full disk, `cluster health` reports a new idle topic as refusing writes, although it accepts them. 0.3.3 does not | Open on a91a569c |
| 9 | `cluster recover` as root succeeds, and the service then cannot open its log | Open; `chown` repairs it |
| 10 | librdkafka's abort waits 60 s if a batch in flight is retried, because it sends nothing in the state `BeginAbort` | A client defect; flush first |
| 11 | KafkaJS rebalanced for over 100 s after its session expired across a recreation: its fetchers join concurrently | A client race, seen once. Not reproduced without a recreation |

One suspicion was wrong: an earliest offset of -1001 is librdkafka's own value, which its admin client returned without an error while brokers were down.
Still untested: real power loss, a running systemd, ACLs, proxies, and packet loss, for which the kernel had no `netem`.
