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
- On 15ae7c22, one librdkafka abort without a flush took 60 s after leader changes, until its batches timed out. This was not diagnosed.
- A transaction with an unknown outcome counts as committed if the final read has any of its records.
- Groups may receive a record again. Only the Java readers compare whole values.
- After a recreation, kafka-python can wait for its next metadata refresh, which that test shortens to 5 s.
- The histories require progress after the faults, not within 5 s.

## Not tested

Real power loss and block-level snapshots: a reboot was a kill with deleted proof files, and an old disk was a file copy. 0.3.3 also passes the
scenario with two old disks, so it does not show that the proofs are needed. Also untested: damaged or full disks, TLS, ACLs, several
principals, proxies, systemd, five controllers, upgrades from before 0.3.3, and more than about 2,500 records a second.
