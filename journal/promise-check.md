# Independent check of the promises

## Problem

The benchmark's verifier and the simulator were written together with the product, and no test on one machine can drop
unsynced writes from a real file system. The promises ([guarantees](../docs/using/guarantees.md)) needed a check that shares
no code with them, on separate machines with real power loss.

## Method

`io.epochlog.systemtests.history` records stock Java clients in a file and checks it offline for 16 kinds of violation.
The file's line order is real-time order, so it also finds stale answers to ListOffsets and OffsetFetch.

Virtual machines: three controllers of one core, four brokers of two, and a client of eight. Traffic went through
tunnels (round trip 2 ms or more) and processor speeds varied, so stalls are single observations. Each run had a new
topic of 120 skewed partitions, and 5,000 records a second of 0 to 1.5 KB, one in 1,000 up to 100 KB. Earlier topics
stayed. A stall is the longest time in which one client had work pending on one partition and got nothing, with
`request.timeout.ms=2000`.

## Runs

| Run | Commit | Settings | Faults | Records | Acknowledged partition commits | Violations |
|---|---|---|---|---|---|---|
| 0 | 0d9bda6 | checkpoint 8 MiB, segment 1 MiB | none | 40,000 | 5,245 | 0 |
| 1 | 0d9bda6 | same | one broker at a time | 530,000 | 86,954 | 0 |
| 2 | 0d9bda6 | same | power loss of all brokers (1), all nodes (7), all controllers (1) | 480,000 | 10,431 | 0 |
| 3 | 0d9bda6 | same | slow, old and emptied disks | 540,000 | 94,736 | 0 |
| 4 | 8c45556 | defaults | 13 random faults | 560,000 | 102,351 | 0 |
| 5 | 8c45556 | checkpoint 1 MiB, segment 64 KiB, cache 16 MiB; 3,000 a second | 14 random kills and power losses, 4 of all nodes and 2 of all brokers | 300,004 | 21,725 | 0 |
| 6 | fa1f264 | defaults | power losses and partitions | 360,000 | 55,748 | 0 |

Runs 2, 5 and 6 include outages of the whole cluster, so their stall limit was 60 s or 120 s; the others had 5 s.
In run 2, power failed again 2 to 7 s after four of the restarts: before, during or after WAL recovery and the
checkpoint that follows it. Run 5 was checkpointing almost continuously.

`cluster verify` found all replicas identical after runs 0, 1, 3, 4, 5 and 6. After run 2 it hit the run's time limit;
the complete comparisons after runs 3 and 5 cover that data (the last: 770 partitions, 2.1 GB, about 55 s). No node
logged an error.

## Stalls

| Fault | Run | Longest stall, s |
|---|---|---|
| None, cold JVMs | 0 | 0.6 |
| Power loss of one broker | 1, 3, 6 | 1.2, 1.4, 1.5, 2.0, 1.2 |
| The same, silent (cut off first) | 6 | 2.1 |
| Broker paused | 1, 4 | 2.1, 2.5, 2.1 |
| Broker cut off from everything | 1 | 2.3 |
| Broker cut off from all nodes, but not from clients | 1 | 2.4 |
| One way: a broker cannot send to the other brokers | 1 | 3.2 |
| One way: a broker receives nothing | 4 | 3.2, 2.1, 1.1 |
| One way: a broker cannot send to the controllers | 6 | under 1 |
| The link between two brokers | 4 | 1.2, 1.1, 1.1 |
| 10% loss and reordering on a broker | 4 | 1.1 |
| Disk of a leader at 20 IOPS; at 50 IOPS | 1; 4 | 3.2; under 1 |
| Disk at 20 IOPS on a restarted broker that starts as a follower | 3 | 2.5 |
| Disk of the active controller at 10 IOPS, and power loss of a broker | 3 | 1.5 |
| The active controller and a broker cut off from the other nodes | 3 | 2.6 |
| Power loss or pause of one controller | 4 | under 1 |
| Old disks on a broker and the active controller at once | 3 | 3.0 |
| Emptied disks on a broker and the active controller at once | 3 | 3.5 |
| Power loss of all brokers, restarted after 1 s | 2, 5 | about 4, 6.8 |
| Power loss of all nodes, restarted after 1 s | 2, 6 | about 9, 9, 8.1 |
| Repeated power loss of all nodes during recovery | 2, 5 | 42, 34 (the length of the sequence) |

Run 3 also had many stalls of 0.3 to 0.9 s between faults. The client's heap was growing into untouched memory, which is
the likely cause; later runs limited it to 4 GB.

## Observations that break no promise

- After a power loss of all nodes, brokers had recovered within 2 to 5 s and then waited for the controllers. A cold
  controller on one core stalls its event loop for 0.6 to 3.7 s, which usually cost the first leader its term.
- With default settings, a restart replayed up to 249 MB, nearly twice the checkpoint interval, in 2.5 s at most.
- In run 6 the KIP-848 group took some 35 s longer than the classic one to finish. Probably a member that closed
  during the outage kept its partitions until its 45 s session timeout.

Reading the WAL, recovery, checkpoints, `FileDisk`, the leader's and follower's replication code and the controller's
elections found no defect. The Raft module, the group coordinator and the Kafka request handlers were only exercised.

## 200,000 simulator seeds

Seeds 1,000,000 to 1,199,999 took 161 s on 96 cores at 8c45556, and 39 failed. All were defects of the simulator.

| Seeds | Report | Cause | Change |
|---|---|---|---|
| 28 | P3, latest offset too high | After a second forced election, an epoch committed at an unchanged high watermark, and the checker skipped unchanged replicas | It also checks when an epoch commits |
| 2 | P1, acknowledged before commit | One WAL frame committed a batch and recorded damage, which ended the incarnation before the checker looked | It checks a broker once more when it stops serving |
| 1 | P1, another record at an offset | The common prefix was computed from the batches that the checker had seen, which have gaps | It compares epoch histories, which also makes the leader check stricter |
| 1 | P2, other bytes | A forced leader served its own committed prefix before its epoch started, and so before the checker knew of the loss | Such a fetch counts as unconfirmed, as it did after the start |
| 7 | P5 | Clients kept half-open connections to long-restarted brokers, and each cost a 2 s timeout. A real host resets them | After the fault phase, such a connection is replaced at its first use |

Wrong guesses: the two early acknowledgements looked like a failed producer-state read being taken for an unknown
producer, but that path answers with a retriable error. The first P5 change only reset the connection. The simulated
client, unlike a stock one, then did not repeat its Metadata request, and two of the seven seeds still failed. With
that version, the same range at fa1f264 had one failure of this kind (1,160,650). The final version was run on the
eight P5 seeds and the quick campaign, not on the whole range.

### Independent review of these changes

Four are as strict as before or stricter. The fifth was weaker than necessary, and has been tightened.

| Change | Verdict |
|---|---|
| Check when an epoch commits | Stricter: it only adds checks. |
| Check once more when a broker stops serving | Stricter: the commit that it records must still be durable on two brokers. |
| Compare epoch histories | Stricter: it covers offsets whose batches the checker never saw. It trusts the product's histories, but batch bytes, which include the epoch, are still compared. |
| Replace a half-open connection | The 5 s limit is unchanged, and a connection to a paused or isolated broker still costs its timeout. It omits a real client's reconnect backoff, about 50 ms. |
| A forced leader's fetch is unconfirmed | **Weaker than necessary.** It also exempted the first forced election, before which no prefix is void: such a leader could have served uncommitted or different bytes unnoticed. The exemption now needs an earlier forced election. Seed 1,054,496, the false report, still passes at that commit with the tightened check. |

## Repetition with TLS

Two clusters of the same machine sizes and load ran side by side, with mutual TLS between nodes. Clients used a
certificate (runs 7, 10, 12) or SCRAM over TLS (8, 9, 11), as a super user, so no ACL was evaluated. Runs 8, 10 and 12 had a
fifth broker, 8 MiB checkpoints and 1 MiB segments; the others had defaults. Runs 10 and 12 had a stall limit of 60 s.
Runs 11 and 12 used the code of 14f95e3 before it was formatted and committed.

| Run | Commit | Faults, each with its longest stall in seconds | Records | Acknowledged partition commits | Violations |
|---|---|---|---|---|---|
| 7 | 4311c16 | One broker: power loss 1.9, pause 2.2, cut off 2.7, one way 2.9, 20 IOPS under 1, cut off with a controller 2.4 | 550,000 | 92,363 | 0 |
| 8 | 4311c16 | During a rebalance, power loss of a source 1.9, the target 1.3, all controllers under 1, another source 1.2 | 550,000 | 101,575 | 0 |
| 9 | 4311c16 | Power loss of a broker 2.0; **full disk 14.5**; old disks on a broker and a controller 1.1; emptied disks 1.6 | 590,000 | 117,012 | **120 stalls** |
| 10 | 4311c16 | During a decommission, power loss of all brokers 10.0 and of all nodes 13.8; after it, of all nodes three times in 15 s, 28.9 | 550,000 | 33,883 | 0 |
| 11 | 14f95e3 | As run 9: 1.5; **full disk 5.3**; under 1; 1.2 | 590,000 | 98,164 | **277 stalls** |
| 12 | 14f95e3 | During a rebalance: pause 2.1, cut off 2.1, 20 IOPS 3.0, power loss of all nodes 15.3 | 525,000 | 69,488 | 0 |

No run lost, duplicated, reordered or changed a record or a commit. `cluster verify` found each run's replicas identical,
and no node logged an error.

### A full disk: improved, but still above 5 s

In run 9 one broker's disk was full for 14 s. It stayed live and kept its leaderships, so its partitions refused writes
throughout. Now it asks for a hand-over at a refused write. An unconditional hand-over was rejected: disks tend to fill
together, and a new epoch that cannot commit would stop reads and retention too. Heartbeats therefore report a full disk,
and the controller acts only if two other members have space (`FullDiskTest`).

Run 11 repeated the faults and **still fails P5**, with 5.3 s. The stall began 5.3 s after the disk was found full and ended
before space returned. The likely cause, not confirmed: the broker, now a follower, used up its credit, stayed in the ISR
for the 3 s that overload is allowed, and the clients' 2 s timeouts added to that. A follower that reported its full disk
to the leader could leave the ISR at once.

### Seeds 5,000,000 to 5,199,999

| Commit | Failed | Slowest of 12 machines of 8 cores |
|---|---|---|
| 4311c16 | 1 (5,129,584, progress) | 183 s |
| 771a94a | 0 | 198 s |
| 14f95e3, as in runs 11 and 12 | 0 | 196 s |

The failure was a product defect, and a gap in R9 as designed. Broker A was forced to lead epoch 10 from offset 91. B was
still a recorded ISR member and had committed 116 records. It was elected before epoch 10 committed, started epoch 11 on
its old log, and died. A led epoch 12. R9 let B truncate below its high watermark only if its *history* predated the forced
epoch, so B stopped for good. With a lagging high watermark it would have removed acknowledged records without quarantine.
Both decisions now use the epoch of the *records*. Records committed since the forced election still stop the follower.
The rule is more permissive only for records that predate a forced election, and those go to quarantine.

Seeds of the last campaign that reached each branch, for the counters below 100,000:

| Counter | Seeds |
|---|---|
| `controller_rejected_proposals` | 914 |
| `fenced_leaders` | 2,454 |
| `storage_damage_detections` | 3,609 |
| `kafka_unavailable_closes` | 7,344 |
| `lineage_lookups` | 7,350 |
| `raft_damaged_starts` | 9,131 |
| `reassignment_sent_bytes` | 11,030 |
| `consumer_divergences` | 11,315 |
| `storage_failed_writes` | 12,361 |
| `committed_truncations` | 13,893 |
| `controller_forced_elections` | 21,074 |
| `group_unloads` | 26,857 |
| `raft_snapshot_installs` | 28,407 |
| `metadata_source_timeouts` | 33,411 |
| `controller_broker_revivals` | 41,030 |
| `group_compactions` | 42,338 |
| `group_loads` | 43,025 |
| `controller_reassignments` | 43,426 |
| `controller_broker_stops` | 50,774 |
| `log_snapshot_installs` | 63,971 |
| `controller_disk_losses` | 72,022 |
| `multi_round_truncations` | 76,177 |
| `storage_quarantines` | 76,346 |
| `raft_ineligible_ballots` | 92,845 |

No seed reached `group_incomplete_writes`, `group_unexpected_errors`, `kafka_authentication_failures`, `kafka_authorization_failures`, `kafka_bad_requests`, `kafka_invalid_batches`, `kafka_memory_limit_closes`, `kafka_non_idempotent_batches`, `kafka_producer_pauses`, `kafka_transactional_requests`, `storage_history_repairs`.

## Repetition with extents and delayed Produce responses

Three clusters of the same machine sizes ran side by side, and each kept its data from run to run. Cluster C had a fifth
broker and mutual TLS on all connections, with a super user.

The checker needs a complete log, so its topic cannot expire. In all runs but 13 and 19, a second topic therefore received
up to 4 MB/s of 50 KB records with `retention.ms=8000`. Both topics share WAL files, so retention punched holes beside the
checked batches. The second topic's content was not recorded. Large batches came from `linger.ms` of 200 to 500 on 4 to 24
partitions, and the stalls of those runs include that time. "Pacing" is `fetch.pacing.response.rate=100`; in run 13
the gauges showed 48 ms for Fetch and 24 ms for Produce responses.

| Run | Commit | Cluster, settings | Faults, each with its longest stall in seconds | Records | Acknowledged partition commits | MB left in extents; freed by holes |
|---|---|---|---|---|---|---|
| 13 | 08daa47 | A: pacing | One broker: power loss 1.7, pause 2.1, cut off 2.2, one way 3.1, 20 IOPS 0.9, link between two brokers 1.1, SIGTERM under 1 | 625,000 | 111,790 | 0 |
| 14 | 08daa47 | B: checkpoint 32 MiB, segment 1 MiB | Power loss of one broker, of all brokers twice, and of all nodes three times in 12 s: 21.5 | 750,004 | 4,133 | 2,205; 702 |
| 15 | 08daa47 | C: as run 14, large batches from 256 bytes | Power loss of a source during a rebalance 1.5; after it, of the target 2.1 and all controllers under 1; pause 2.1 | 625,000 | 114,803 | 2,409; 884 |
| 16 | 08daa47 | A: pacing | One broker: power loss 1.3 and 1.5, old disk 1.3, emptied disk 1.2, 20 IOPS 3.1 | 900,004 | 4,685 | 1,172; 337 |
| 17 | 08daa47 | B: pacing, checkpoint 4 MiB, segment 256 KiB | Power loss of all brokers (9), all nodes (1) and one broker (3, one with an emptied disk); 400 IOPS: 15.8 | 750,000 | 2,440 | 62; 13 |
| 18 | 08daa47 | C: checkpoint 16 MiB, large batches from 4 KiB | During a decommission, power loss of all brokers 8.0 and all nodes 12.9; pause 2.3; all nodes three times in 15 s, 29.7 | 750,000 | 13,265 | 1,915; 687 |
| 19 | 27898c9 | A: pacing | A broker cut off from the controllers 1.0, or in either direction alone under 0.3; all brokers cut off from them 0.8; drain and SIGTERM under 0.5; full disk under 0.3 | 750,000 | 147,259 | 0 |
| 20 | 27898c9 | B: pacing, checkpoint 16 MiB | Power loss of all brokers (9) and all nodes (1): 13.3 | 900,004 | 1,531 | 695; 221 |
| 21 | 27898c9 | C: as run 18 | A broker cut off from the controllers 0.4; two SIGTERM restarts under 1; power loss 1.8 | 750,000 | 28,004 | 1,992; 767 |
| 22 | 27898c9 | A: pacing | One broker: silent power loss 2.3, receives nothing 2.3, pause 2.3; its power loss with an old controller disk 1.1, with an emptied one 1.9 | 660,004 | 3,413 | 464; 176 |
| 23 | 27898c9 | C: as run 18 | During a rebalance of 971 MiB, power loss of the target 1.3, a broker cut off from the controllers 1.2, power loss of all nodes 14.7; then of a broker 1.1 | 450,000 | 11,207 | 1,505; 711 |

**No run had a violation.** Runs 14, 17, 18, 20 and 23 include outages of all brokers and had a stall limit of 60 s; the
others had 5 s. `cluster verify` found each run's replicas identical, and all topics of each cluster after runs 20 to 22
(6.2 GB). No node logged an error. The controllers reported only the three broker disks that had been emptied or rolled
back, and no sample showed a damage detection or a quarantine. The last column sums `storage_adopted_bytes_total` and
`storage_discarded_bytes_total` over the brokers. It is a lower bound, since they were sampled every 2 s.

The full disk of runs 9 and 11 no longer breaks P5. These runs did not cover forced elections, DeleteRecords, topic
recreation, ACLs or other clients than Java's. Power loss was timed by the clock, not aimed at a rename or a hole, and on
these machines any `fsync` also saves all renames, so only the simulator can show a missing directory sync.

Wrong guesses and observations:

- Checkpoints of 4 MiB were meant to create the most extents, but created few (run 17). Run 20 repeated it with 16 MiB.
- Run 21's rebalance moved no data: the fifth broker was still marked as decommissioned. Run 23 replaced it.
- With `storage.large.batch.bytes=256`, `cluster verify` took about 165 s for 547 MB, against 35 s for 2 GB on cluster B.
  That fits one disk operation per batch.

### Seeds 9,000,000 to 9,299,999

| Seeds | Commit | Failed | Slowest machine of 8 cores |
|---|---|---|---|
| 9,000,000 to 9,199,999 | 08daa47 | 0 | 136 s, of 24 machines |
| 9,200,000 to 9,299,999 | 27898c9 | 1 (9,284,949, progress) | 125 s, of 12 machines |

In the first range, 99,620 seeds created an extent and 8,665 punched a hole.

The failure was a defect of the simulator. Its producers now expire a batch after 20 s at the latest, as a real one does at
its timeout; a second reader found the check as strict as before. A forced election removed a producer's records, so its next
batches are refused until its delivery timeout, as [documented](../docs/using/guarantees.md#limits). `ProducerActor` expires
overdue batches with a probability of 1/8 per burst, and so without a bound. Here it first did so at 36,063 ms, and the
check ended at 36,428 ms, before its next burst. In an experiment with certain expiry after 20 s, the producer's next
batch was acknowledged and the seed passed. That changes a test's timing, so it needs an independent review first.

## Review of the tests

### The failure of `ClusterRestartTest`

`producerContinuesItsSequenceAcrossKillOfEveryProcess` failed once in CI: "Topic events not present in metadata after
60000 ms". **The test was wrong**, by the source of kafka-clients 4.4.0:

1. `metadata.recovery.strategy` defaults to `rebootstrap`, and `NetworkClient` applies it as soon as no node is available.
2. `Metadata.bootstrap` then replaces the snapshot with one that has no topics.
3. `KafkaProducer.waitOnMetadata` blocks the next `send()` for `max.block.ms`, and fails that record with this message.

The test sent from the thread that was to restart the cluster, so no broker could have answered. **The replacement is at
least as strict.** It kills during the same stream of sends and compares the same log. It adds a record after the restart, which
the old test lacked. Its longer `max.block.ms` hides no stall that the old one bounded, because that one never sent during or
after the restart, and `delivery.timeout.ms` is unchanged. The failure was not reproduced; this is from the source.

### Other races

All system tests, and the tests of other modules that use threads, sockets or processes, were read. No other test sends
from a thread that must end an outage. None of these defects had been seen to fail:

| Test | Defect | Change |
|---|---|---|
| Classes with a shared cluster | Leadership returns 5 s after a restart, and so during the next test. A classic member's LeaveGroup is not retried, so its group could stay active | Each test starts with preferred leaders |
| `ConsumerGroupTest` | It expected the offsets log to be compacted at once | It waits for the log start |
| `OperationsTest` | It read a drain's result from any broker, whose metadata can be older | All brokers refresh first |
| `ClientFailoverTest` | librdkafka can commit a record before the program prints it | It waits for the output |
| `SecurePortsTest` | It kept writing to a connection that the broker is meant to close | One write |
| `MonitoringTest` | It assumed an order of two lines that different threads of Prometheus log | It waits for both |
| `ConsumerGroupTest`, `SecureClusterTest`, network tests | They failed without kcat, `ip` or `nft`, although the README says that they are skipped | They are skipped |

Not changed: the 5 s limits, the 2 s of `RapidLeaderChangeTest` and the 1 s in which `ForcedElectionTest` builds its tail depend on
the machine's load. `ServerMainTest` frees three ephemeral ports about a second before its node binds them.

### Following the manual

The README and the runbooks, except "Full disk" and the systemd installation, were followed from a fresh clone on 2 cores.
The first build took 13 s with the dependencies present, and the demo 45 s. Node, client and workload files and the input of
`produce` were tried in 78 variants of encoding, line ends and spelling.

| Finding | Change |
|---|---|
| Reading the records lost in a forced election required stopping the broker | `log dump --quarantine` takes a path and no lock; `ForcedElectionTest` now finds the lost records in it |
| With broker 0 down, commands with the default address reported an unreachable cluster | The runbook says to list several brokers |
| The runbook omitted the offline partitions of `__consumer_offsets` | It names the command that forces all elections |
| A non-ASCII `data.directory` in an ASCII locale gave a stack trace and exit status 1, which systemd retries | One line and exit status 2 |
| `produce` sends a file with CR line ends as one record | None: lines are documented to end in LF or CRLF, and it prints the count |

The product changes since 14f95e3 were read once more, except the benchmark's, without a finding. Netty and Linux were
compared from memory of their documentation.

## Repetition on the final code

Two clusters of 78e7ddd ran side by side and got the same faults: three controllers of one core, four brokers of two (five from
run 28), and a client of six. Cluster B had mutual TLS between nodes, and its history clients used SCRAM over TLS with only a
prefixed ACL. Runs 24 and 25 had default settings. After the first fault of runs 26 and 27, four brokers had a cache of 48 MiB, checkpoints
of 32 MiB, segments of 1 MiB, large batches from 4 KiB, and pacing. The rate was 5,000 records a second, beside an expiring
topic of 2.5 MB/s. "Small" is 120 partitions. "Large" is 6 partitions with `linger.ms=200`, which the stalls include.

| Promise | Check |
|---|---|
| P1 to P5, commits, operations | The history, and `cluster verify` |
| Metadata | The history, with an old and an emptied controller disk |
| Deletion | A second program read the log start 17,631 times between DeleteRecords calls, and the end offset and commit of 1,076 recreated topics |
| Access | On B, a user with only DESCRIBE tried 702 writes and 701 reads |
| Not covered | Forced elections and so P3's divergence offset, F2, serving without a quorum, a node posing as another, other clients than Java's. Only the system tests and the simulator check these |

| Run | Cluster, batches | Faults, each with its longest stall in seconds | Records | Acknowledged partition commits |
|---|---|---|---|---|
| 24 | A, large | One broker: power loss 1.6, pause 2.3, cut off 2.2, cannot send to brokers 3.4, 20 IOPS 2.6, cut off with the active controller 2.6, cut off from the controllers under 0.3 | 750,000 | 6,398 |
| 25 | B, small | The same: 0.8, 2.1, 2.0, 3.3, **3.8**, 2.6, under 0.3 | 750,000 | 140,542 |
| 26 | A, small | Power loss of all nodes 12.5; of two brokers for 4 s, 8.8, and for 1 s, 6.0; of all nodes three times in 15 s, 14.8 | 700,000 | 64,595 |
| 27 | B, large | The same: 12.5; 8.7, 6.0; 27.8 | 700,000 | 3,468 |
| 28 | A, large | During a rebalance of 782 MiB: power loss of a source 1.6 and of the target 0.9, pause 2.2, 20 IOPS 1.7, receives nothing 2.5 | 650,000 | 6,339 |
| 29 | B, small | The same: 0.8, 0.8, 2.1, 2.0, 2.0. Its rebalance of 297 MiB ended after the pause | 650,000 | 129,072 |
| 30 | A, small | Full disk 0.3. A broker and a controller at once: SIGTERM under 0.3, old disks under 0.3, emptied disks 0.4 | 850,000 | 176,943 |
| 31 | B, large | The same: 0.3; 0.3, 1.1, 0.8 | 850,000 | 8,569 |
| 32 | A, large | During a decommission: power loss of two brokers 5.2, of all nodes 10.8, and of all nodes during a partition 11.2 | 575,000 | 3,644 |
| 33 | B, small | The same: 5.3, 13.0, 12.1 | 575,000 | 66,244 |

**No run had a violation.** Runs 26, 27, 32 and 33 lose several brokers at once and had a stall limit of 60 s; the others had 5 s.
At the end, `cluster verify` found all replicas of both clusters identical (832 partitions, 6.0 GB). `cluster health` named the full
disk, and writes resumed by themselves, as the runbook says.

**Unplanned damage.** The old disks of runs 30 and 31 were copies made without `sync`. These machines keep dirty pages for 10 minutes,
so the power losses of runs 32 and 33 cut the copies short. It first looked like lost synced data, but the damaged files had the
copy's creation time, and their originals had their full size.

- On A, broker 0's `identity` and 1,238 log files were empty. It refused to start and told the operator to move the content away. Run 32
  continued without it, so that run's own comparison was incomplete. After the advice was followed, the broker rebuilt and the decommission ended.
- On B, one extent was 0.8 MB short. `cluster verify` first ended as incomplete, and made the broker find three damaged partitions and
  repair them from peers. These were the only errors that any node logged.

Seven operations of the second program had no checked result. Six timed out during a fault. One CreateTopics got "already exists"
after a power loss of all nodes. By its timing it was the client's retry of a committed request, and all three controllers restarted with the
same last index. The program did not log each step, so the record alone does not exclude a lost deletion.

`bin/epochlog simulate --seeds 13000000..13199999`, in two halves, had no failure at `78e7ddd`.

## Review of the correctness work

A model that wrote none of the changes since 38ac481 read the changes to existing tests, and those to `replication`, `controller`,
`metadata` and `kafka-api`. Of `storage` it read the repair, producer search, manifest and cleanup code; of `groups` only the offset
store; of `cli` the quarantine commands. The later data path and failover changes were simulated, not read. No history was recorded on
separate machines.

### Product faults

Each has a test. The tests of 2 and 5 were written with their fixes; the others except 7 were seen to fail first.

| | Fault | Found by | Fix |
|---|---|---|---|
| 1 | A delayed copy of a renumbered batch was stored twice, once its producer had used up the eight failures in later epochs | 1 of 24,000 seeds | A lower epoch than a failed one still fails |
| 2 | Empty controllers heard an emptied broker first, created a cluster, and issued producer ID 0 again | 1 of 24,000 seeds | They wait 500 ms for running brokers. If all others are unreachable, the case still looks like a new cluster |
| 3 | `quarantine restore` duplicated a dead leader's uncommitted records whose retries preceded the gap | Reading | The search starts where the tail's epoch ends |
| 4 | Just after `finalize-upgrade` the majority has two members. One lost disk then stopped restarted controllers for good | 7 of 12,600 seeds | See R16 below |
| 5 | One live broker could become the whole first majority | 1 of 24,000 seeds | It takes a majority of all brokers, or an operator |
| 6 | A new leader applied a record deletion that a recovery could undo | Known | Its epoch waits, only if its log has not applied the deletion |
| 7 | A Java consumer waited silently on a committed epoch above the partition's | Known | OffsetFetch for named partitions answers `UNKNOWN_LEADER_EPOCH` |

For 7, dropping the epoch would resume silently at a foreign offset. An error in listings would hide the offset from
`reset-offsets`, because the admin client skips such partitions. After a `seek` to such an epoch the client sends only Metadata requests,
which carry no epoch, so no broker can end that wait.

### Rules

**R16 changed.** Half of the members confirm restarted controllers if all others run with empty disks. Every stable barrier is on a
majority, and so on one of that half; waiting longer can add no evidence. `cluster recover` still needs a majority. The model was [rerun later](missing-files-and-first-majority.md#the-first-majority).

**The change to R14 is safe.** An epoch and an offset name one batch, since a leader that loses a tail gets a new incarnation and epoch, and
generations keep epochs unique. The repair only restores bytes that the requester already claimed. `mustDiscardSuffix` also counts an ISR member
whose disk was emptied as lacking the batch. That can cut committed records after a batch with no live copy. They go to quarantine, and
the leader then stops being credible, so the loss is not silent. This is from reading.

### Changed tests

| Test | Verdict |
|---|---|
| `ProducerActor`, final errors | Weakened three times, until any deletion excused `INVALID_RECORD` for nearly any producer. `ConflictCheck` now needs the cause in that producer's own batches. `INVALID_TIMESTAMP` is a violation again, and no batch expires after the faults |
| `CommittedLog.checkCommitted` | It checked nothing after a gap, since it compared the record count with the end offset. Fixed |
| `RestoreOperator` | It ran `cluster recover --lost-brokers` in any stuck seed, which could hide 4 and 5. Now only after a forced election, and it repeats a recovery whose log was lost |
| `ParserFuzzTest` | Its branch for repairable damage also applied to version 1. Fixed |
| `OperationsTest` | Stricter checks, but each producer had a quarter of the old rate. Restored. Automatic commits and the default partitioner are no longer exercised there |
| `ConsumerHazardsTest`, `ForcedElectionTest`, `CommittedLogTest`, `FetchTest`, `OffsetLookupTest`, `ProduceTest` | Exact values of the new behavior |
| `ConsumerActor`, `RemovedRecords`, `ClusterRulesTest.r08`, `MutationTest`, `SessionProxy`, the history checkers | As strict or stricter |
| `RecoveryTest`, `ExtentTest`, `CrashPointTest`, `ModelChecker` | The old assertions run at version 1 |
| `DiskFaultTest` | Right for version 2. Cutting a damaged log at version 1 no longer runs on real processes |
| Cases that the restore campaign excludes | Documented limits, or two lost disks at once. `ForcedElectionFault` was judged by its campaigns, not read |

Two changes of this review need a second reader. `CommitterActor` commits its offset as the epoch, and now reads both from a response with the error of 7.
`LostBatchOperator` was added after three seeds failed: a replica that had missed an expiry became the leader, and its only copy of an expired batch was
damaged. The product stops there by design. Deleting automatically would also remove the intact records before it, after retention was turned off.

### Campaigns

| Seeds | Code | Failed |
|---|---|---|
| 100,001 to about 112,600 | 58c395b | 9: fault 4 seven times, one batch without a copy, one `INVALID_RECORD` that was not analyzed |
| 1,000,000 to 1,023,999 | 3, 4, 6 and 7 fixed | 48: faults 2 and 5, one error of the new check, and 45 after a recovery. The three of those that were examined had lost the recovered log, and the stricter operator did not repeat the command |
| 2,000,000 to 2,023,999 | also 2 and 5 | 2: fault 1, one batch without a copy. Both pass now |
| 2,024,000 to 2,029,999, each with a forced election | the same | 1: a forced leader had lost all its files. It still exceeds the limit of 30 s, and passed once with 200 s: giving up the producer state takes seven attempts, up to 5 s apart |
| 1,735 from 3,000,001 | 3ef12ae6, with all fixes | 0 |

Wrong guess: that deleting the archive `0.1.0.zip` weakened `DataCompatibilityTest`. Its checkpoint format was never released.

## Check of the new data path, storage format and quorum

A model that wrote none of the changes since 38ac481 recorded these histories. It wrote the fixes below, which have had no second reader.

Three clusters on separate virtual machines got the same faults. Each had five controllers of one core, four brokers of two and a client
of eight; traffic passed through tunnels that use those cores. A had default settings, 120 partitions and 5,000 records a second, and C had
400 and 12,000. B had 6 partitions, 5,000 records a second with `linger.ms=200`, large batches from 4 KiB, segments of 1 MiB and a checkpoint
every 2 MiB, about two a second. An expiring topic ran beside each. Round 1 ran 610b75f7, and round 2 ran 86b035a3, with fixes 1 to 5.

| Promise | Check |
|---|---|
| P1 to P5, commits, F1 | The history, and `cluster verify` |
| Metadata, R13, R16 | The history: without a quorum, with an old and an emptied controller disk, and restarting with one controller dead |
| Deletion | A second program, with about 20,000 DeleteRecords calls and 3,000 recreated topics |
| Only in the simulator and the system tests | F2, F3, damage, recovery, ownership in groups, the time of retention, operations, forced elections, access, other clients than Java's |

The machines' power loss drops unsynced buffered writes but keeps direct ones, so it does not test the syncs of files that use direct I/O, such as the WAL.

| Faults | Longest stall in seconds, A / B / C: round 1 | Round 2 |
|---|---|---|
| **One broker** (limit 5 s): power loss | 0.8 / 1.2 / see below | under 1 / 1.1 / under 1 |
| Paused for 7 s | 2.3 / 2.2 / see below | 2.0 / 2.3 / 2.1 |
| Cut off with two controllers | 3.6 / 3.4 / see below | 2.0 / 2.2 / 3.1 |
| Cannot send to brokers | 3.2 / 3.4 / 3.0 | 3.1 / 3.1 / 3.0 |
| 20 IOPS | 2.2 / 1.1 / 2.3 | 1.9 / 1.0 / 1.9 |
| SIGSTOP, with the watchdog running | 1.5 / 1.7 / 1.6 | 1.5 / 1.6 / 1.5 |
| **Power loss** (limit 60 s; longest time between acknowledgements): all nodes | 8.5 / 8.8 / 17.7 | 9.1 / 9.4 / 11.9 |
| Two brokers | 5.9 / 4.7 / 21.4 | 4.7 / 4.6 / 7.2 |
| All nodes three times in 15 s | 26.9 / 14.9 / 45.4 | 14.1 / 14.9 / 30.7 |
| All nodes; one broker and one controller stay dead (target 15 s) | 15.0 / 13.4 / 17.3 | 11.2 / 11.2 / 13.9 |
| **Disks** (limit 5 s): a pause; three controllers off for 6 s; a broker emptied, then losing power again; two controllers emptied and old | 2.0 / 2.3 / 2.1 | not run |

In 15 histories with 16.06 million records, none was lost, duplicated, reordered or changed, and `cluster verify` found all replicas identical.
Two comparisons on C were disturbed by the next step, and repeated later. **Four histories had violations of progress:**

| History | Violation | Cause |
|---|---|---|
| Round 2, A, power loss | The consumer without a group never received 9 partitions again | Fault 6 |
| Round 1, C, one broker | Reads stalled for up to 33.6 s, also before the first fault | Probably the recorder. All its clients fell to 7,500 records a second, and nearly half its CPU time was in the kernel, with a growing ZGC heap. With G1 the same load and faults passed. C's other figures of round 1 suffer too, except the disks' |
| Round 1, C, and round 2, B, power loss | Partitions of the KIP-848 group stalled for over 75 s, on B for 158 s | A member closed during the outage, so it kept its partitions for its session timeout of 45 s. Each further power loss restarted that timeout. Not changed |

On C in round 2, one read stalled for 52 s across the last four power losses. That is within the run's limit, and was not analyzed.

### Product faults

| | Fault | Found by | Fix |
|---|---|---|---|
| 1 | **P4.** A second forced leader truncated below its log start and lost all producer state, so a retry of a deleted batch was appended | Seed 42000984 at 7adf03d2 | It rewinds the snapshot of its log start |
| 2 | **A recreated topic was deleted.** A paused broker ran a DeleteTopics on resume, after its client had timed out and continued elsewhere | The second program; then 3 of 3 attempts, and 0 of 3 with the fix | Deletions and setting changes are dropped if the client has disconnected |
| 3 | Repair rejected the only intact copy of a batch, where a rebuilt index had merged damaged chunks | 2 seeds, and a third case in the new test | Evidence is judged per chunk, and a damaged neighbor's header confirms an offset |
| 4 | A coordinator had missed a compaction, and had damage below the other replicas' log start. Its groups stopped | 2 seeds | It hands over after 5 s |
| 5 | A draining successor returned leadership to the broker that had just handed over, and nothing committed | 5 seeds | That broker is suspect for 5 s |
| 6 | After a restart, Java opened a fetch session with topic names and continued it with IDs. It ignored the older cursors' records, which had no ID | A history, and heap dumps of both sides | `FETCH_SESSION_TOPIC_ID_ERROR`. It has a unit test; no history or campaign ran with it |

For 1, 3, 4 and 5, at least one failed seed passes with the fixes applied to its commit. Wrong guesses: that cold reads starved partitions on C, and that 6 was a missed wake-up.

### Campaigns

| Seeds | Code | Failed |
|---|---|---|
| About 16,400 from 40,000,000 | 610b75f7 | 36. 31 broke P5 and were not examined, since 612080c3 had just fixed an alternating leadership |
| 41,000,000 to 41,039,999, and 42,000,000 to 42,039,999 | 7adf03d2 | 21: 8 by faults 1, 3, 4 and 5, 9 with the message of the wrong check below, 4 open |
| 43,000,000 to 43,059,999 | 86b035a3 | 5, all open |

| Open seeds | Diagnosis |
|---|---|
| **43053809, P1** | A broker's newest WAL file was deleted. 0.4 s later, before it was restored, all nodes stopped and all controllers were emptied. The recovery elected that broker while the other ISR member was down, and 3 committed records were lost. The missing file looks like a rolled-back disk, which a recovery cannot detect. Naming each WAL file in its predecessor would |
| 43001960, P4 | `INVALID_RECORD` for the first batch of a producer epoch, which was stored once. Probably it was judged while all earlier batches were deleted, which is a documented limit. Not confirmed |
| 43055224 | Too many consecutive batches failed for a producer that skips sequences, after a forced election. Not analyzed |
| 42003181, 43025609 | The only replica with the log had lost its files. Giving up the producer state takes longer than the check allows, as in the previous review |
| 43033691 | Empty controllers formed a new cluster with an emptied broker. It resembles the documented limit |
| 42016286, 42017760 | A broker that is slow twice is excluded for 60 s by design, and the check allows 30 s |
| 42008082 | A follower refuses its leader's log start, and keeps an unrepairable range below it. Probably the upgrade lost `hadRetentionLimit`. No client was affected |

### Changed tests

| Test | Verdict |
|---|---|
| `LostBatchOperator` | Sound: it deletes only below a log start that was checked earlier, and only what no running replica holds. It does not cover the offsets log, which led to fault 4 |
| `CommitterActor` | As strict: offset and epoch are compared as before. Most reads now take the error's path, so only other tests cover the plain answer well |
| `ManifestTest` | Right: 0.1.0's `WalReader` reads only `*.wal` |
| Tests of the pacers and limiters | Each bound on memory, order and starvation has a successor in `MemoryBudgetTest`, `ResponseQueueTest` or `EpollSocketIoTest`. The priority of small reads was removed on purpose. Nothing derived the delay from the load until bb68cee3. No replication or WAL test was deleted |
| `ReassignmentThrottleTest` | Stricter at every read, without a burst allowance. The total can reach 25 s of the rate instead of 23 |
| `ControllerGrowthTest` | Looser: 15 s instead of 5 for the whole restart. The old limit was wrong, since P5 does not bound a restart and the target is 15 s |
| `PartialFailureCheck`, changed here; needs a second reader | It expected a hand-over although its reassignment had completed and the added replica's disk was full, so no leader could commit. In that case the disk now gets space, and the same condition must hold within the same 5 s |
| `ProducerErrorTest` | Still detects every loss: an acknowledged record must be in the log. It no longer detects a broker that wrongly answers librdkafka with offset -1; the other clients still do |

## Check of transactions, settings, protected groups and the batched flush

A model that wrote none of the changes since 60f67e33 did this. Its own fixes have had no second reader.

### Histories

Four virtual machines each had a broker and a controller; the fifth controller ran beside the clients. Two brokers had one core, one had two and one four.
Two had 8 MiB checkpoints and 1 MiB segments. The clients had Java's default request and connection timeouts, and sent 5,000 records a second. The deletion
program and the expiring topic ran as before. Runs 1 and 2 used fb0431dc, and runs 3 and 4 had fixes 1, 2 and 4.

| Run | Partitions, records | Faults | Limit; longest write stall |
|---|---|---|---|
| 1 | 120, 750,000 | One broker at a time: 3 kills, 3 freezes of 4 s, 2 emptied disks | 5 s; 1.7 s |
| 2 | 120, 1,000,000 | All four machines: power loss twice, SIGTERM, SIGKILL for 4 s | 60 s; 10.4 and 30.1, 17.9, 14.4 s |
| 3 | 120, 600,000 | One broker at a time: 3 kills, 1 freeze, 2 emptied disks | 5 s; 2.1 s |
| 4 | 6 with `linger.ms=200`, 750,000 | All four machines: power loss, SIGKILL for 4 s. One emptied disk | 60 s; 11.0, 14.0 s |

No history had a violation, of progress either, `cluster verify` found all replicas identical, and no node logged an error. The stall of 30.1 s equals the default
request timeout; the brokers had registered after 8 s. No consumer stopped after these six restarts, but nothing shows that one reached the fetch session fix.
The machines' power loss keeps direct writes, so it tests neither the WAL's nor the segments' syncs.

The main job (`failover.properties`, stock clients, a kill and a restart) ran on one machine of eight cores. **Each run verified, and each exited with a failure.**

| Rate per broker, cores | Acknowledged | Violations | Stall at the kill | Failure |
|---|---|---|---|---|
| 3,000, one | 675,393 | 0 | 2.5 s | p99, and a stall of 5.2 s before the kill. The clients used 4.8 of their 5 cores |
| 3,000, two that overlap | 675,393 | 0 | 3.6 s | p99. The clients used 3.8 of their 4 cores |
| 700, one | 172,568 | 0 | 1.7 s | The restarted broker's metrics port was in use; it is in this machine's ephemeral range |

### Product faults

| | Fault | Found by | Fix |
|---|---|---|---|
| 1 | **R11.** After `unprotect`, a reset and `protect`, the old release applied again. Unread records could be deleted, and commits were refused | Reading | A release never exceeds the group's present offset |
| 2 | **Atomicity.** The remainder of an overlapping retry lost its transactional flag, so an abort did not cover it | Reading | It keeps the flag |
| 3 | **Atomicity.** A forced election removed a marker, and retention the transaction's batches. Snapshots have no open transactions, so a rebuilt leader admitted the next one. The next leader aborted both, although the second had committed | Seed 51006528 | A batch after an offset gap begins a new transaction |
| 4 | A change of the defaults wrote a record per topic. With 12,500 topics, a controller stalled for 2.8 s, the quorum changed its leader repeatedly, and the request timed out. From reading, an entry above 32 MiB ends the controller | Reading, then real processes | One record; the same request took 0.6 s |
| 5 | An unassigned replica with a lost lineage truncated at its log start, and crashed if that was inside a batch | Seed 53000180 | It replaces the whole log |
| 6 | A lost epoch archive that the other replicas had pruned was never repaired, nor was the producer state | Seed 52001681 | It is dropped |

Each has a test. All but that of 3 were seen to fail without the fix; its seed passes with the fix on its commit. 1 and 4 also ran on real processes. Wrong guess: that the controllers which `cluster health` listed as failed after 4 had crashed.

| Seeds | Code | Failed |
|---|---|---|
| 51,000,000 to 51,007,999 | fb0431dc | 3: fault 3, 51007822, and a compacted range that was lost after a forced election, as 9600cd61 describes |
| 52,000,000 to 52,005,999 | with 1, 2 and 4 | 2: fault 6, and the crash that 70de563e fixes |
| 53,000,000 to 53,005,999, 54,000,000 to 54,004,999 | with 3 and 6 | 4: fault 5, and three of those below |

| Open | Diagnosis |
|---|---|
| 51007822, 54002407 | A leader lost `logs/` with its epoch archive, and the partition stayed unavailable. From the timelines, no other replica had the archive's last epoch. Both have 2 resident epochs; the default keeps at least 170 |
| 53001885, P3 | A consumer of a compacted topic was told 11, where the forced epoch starts, and the check expects 10. Probably the check overlooks a compacted record. Not confirmed |
| 54004464, P4 | `INVALID_RECORD` for the first batch of a producer epoch, after deletions, from a producer that reuses sequences. Not analyzed |

Not fixed, from reading unless measured:

- Protected groups, cluster-wide defaults and `LogAppendTime` are not in the simulator.
- With two protected groups, a DeleteRecords that one refuses still raises the other's release.
- Deleting a misspelled cluster-wide default succeeds without a change.
- `message.timestamp.before.max.ms` and `max.decompressed.message.bytes` make the state thread decompress each batch, up to 64 MiB.
- The log queue is bounded at 8,192 events, but an audit line can have 200 KB.
- `cluster health` had not answered after about 50 s with 12,500 topics (one run).

No fault was found in the batched flush, where a short write is continued, an error repeats all logs of the range and a failed sync ends the process. The same holds for the
WAL's successor files, request forwarding, listeners, the fixes of [the open seeds](open-seeds.md), and those of [the first majority](missing-files-and-first-majority.md).

### Changed tests

| Test | Verdict |
|---|---|
| Reconstruction of archived epochs | **Weakened:** no check read an archive. Each is now compared at the end. An archive that omits one epoch fails 46 of 200 seeds instead of 8 |
| `StorageVariant` | Excludes archives from runs with both a recovery and a forced election. Not restored |
| `AuthorizationTest` | As strict, but nothing tested the filter of ListTransactions, or the ACL of automatic creation. `DeploymentTest` now does |
| `LostFileFaultTest.findNewestWalFile` | Right, and it checks its decoding against the file's name |
| `RecoveryTest`, `VerifiedLoadTest` | Exact values of the new behavior; the same gap from another request |
| `RestoreOperator` | Sound. It wipes only the brokers that the halted controllers name, and P1 is still checked |
| `ConsumerActor`, `ConflictCheck`, `CommittedLog` | Looser only below a compaction point or horizon, and for transactional records, which have their own check |
| `BadRequestTest`, changed here | It still expected a refusal of `min.insync.replicas=1`, which is now raised to 2. It sends 0 |

No existing test's seed changed.

### The 18 faults of 0.1.0

| Faults | Tests on real processes | Not on real processes |
|---|---|---|
| 1 | `ProducerErrorTest`, `ImplicitAcknowledgementTest` | sarama and franz-go were not run on this code; ruby-kafka never |
| 2, 4 | `DeletionFaultTest` | |
| 3, 5, 6 | `ReplicaDamageTest`, `ClusterRecoveryTest`, `KcatTest` | |
| 7, 8, 9 | `ForcedElectionResumeTest`, `RemovedRecordsTest`, `QuarantineRunbookTest` | |
| 10, 15 | `OutageTest`, `SecureClusterTest`, `SecurePortsTest` | The throttled Metadata response |
| 11 | `GroupCoordinatorTest` | Kafka's other coordinator fixes |
| 12 | `RecordDecodingTest`, `BillingExampleTest`, `DecommissionCancellationTest`, `GroupCoordinatorTest`; new cases in `JavaClientTest` and `BadRequestTest` | A repeated topic in CreatePartitions. **Not fixed:** Java's `seek` with too high an epoch |
| 13, 18 | `OutageTest`, `SecureClusterTest`, `FullFileSystemTest` | |
| 14 | `ClientCommandTest`; new cases in `ServerMainTest` | Suggestions for topic settings |
| 16 | `GroupCoordinatorTest`, `RecordDecodingTest` | |
| 17 | `LostFileFaultTest`, `GroupCoordinatorTest` | Transient read errors and EMFILE |

The existing tests in this table were matched by name, and not run again.

### Three cases by hand on real processes

- **EMFILE.** `prlimit --nofile=3:` on the leader for 5 s, while kcat read 7,300 records from segments. The broker logged and repeated the failed read, stayed up and
  reported no damage. kcat got every offset once, and `cluster verify` passed.
- **Suggestions.** `segmnt.ms` gets `segment.ms`; `local.retention.m` gets none.
- **A year of epochs** is in docs/reference/scale.md. The run had a cache of 4 MiB and a checkpoint per MiB, so that the archive was written.
