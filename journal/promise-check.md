# Independent check of the promises

## Problem

The benchmark's verifier and the simulator were written together with the product, and no test on one machine can drop
unsynced writes from a real file system. The promises ([guarantees](../docs/guarantees.md)) needed a check that shares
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
