# Where a rack's failure spends its CPU time

[Smaller Metadata responses](metadata-responses.md) had left the stall of a rack's failure at 16 s, on 90 brokers that share 32 cores. We profiled it,
and cut the work that every broker does for other brokers' partitions. **That work fell to between a third and a half, but the rack's stall did not measurably change.**

## The profile

`experiments/fleet-profile` samples every node with async-profiler. One run, with the packed encoding below already in place, and without the last two changes of
its table. Its host withheld about a fifth of the CPU time, and the stall was 39 s, so only the shares count.

| CPU seconds of the 60 surviving brokers | First 8 s |
|---|---|
| All threads | 123 |
| Encoding Metadata responses, again after each of many images | 10 |
| Ticks of leaders that wait for a proposal | 7 |
| The rest of the state thread | 48 |
| Network thread | 21 |
| Decoder, with the lineages | 11 |
| Rewriting `metadata/lineages` each second | 5.5 |
| Compiler | 8 |
| WAL | 5 |
| For comparison: all 90 brokers without a fault, for as long | 73 |

The three controllers took 6 s. Without a fault the machine is already 60% busy, at only 1,350 messages/s: 30,000 consumers poll, heartbeat and commit, and each
request is a few wake-ups and system calls. No single method there exceeds 7%.

**Wrong guess:** that the cluster-wide metadata was most of the limit. After the change, the last ISR change of a rack's failure still commits after about 5 s.
The machine then stays saturated until 12 s while clients fetch 4.9 GB of Metadata in 34,000 responses and reconnect. At 12 s the benchmark also restarts the rack.

## Packed partitions

An image already held each partition as varints. Deltas held the derived encoding, so each broker built about ten objects per record by reflection, encoded them
again, and decoded them three more times. From feature version 4 on, `PutPartitions` carries the image's bytes in deltas, log entries, snapshots and the broker's file.
`PartitionView` reads them without objects, and a block of the image is copied once per record instead of once per partition.

`experiments/metadata-decoder/ControlPlaneBenchmark.java`, thread CPU time in ms, three alternating runs on a loaded machine:

| Work | 30 of 90 fail, C1 only: before | After | 334 of 1,000 fail: before | After |
|---|---|---|---|---|
| Decoder: images | 188, 157, 262 | 48, 62, 76 | 1,710, 1,570, 1,595 | 765, 832, 793 |
| Decoder: lineages | 101, 101, 161 | 31, 42, 45 | 1,198, 1,010, 1,013 | 416, 464, 440 |
| File of the image | 2, 2, 3 | 2, 2, 4 | 789, 724, 812 | 382, 379, 403 |
| Next Metadata response | 35, 65, 65 | 20, 20, 17 | 16, 13, 14 | 9, 10, 8 |
| Controller: elections | 497, 495, 568 | 336, 359, 386 | 3,308, 3,325, 3,072 | 3,056, 2,722, 2,527 |
| Controller: epoch starts and ISR changes | 884, 901, 1,120 | 652, 708, 737 | 6,791, 6,571, 6,369 | 5,278, 6,205, 5,553 |

The rows separate most changes. Those within a row were not measured apart.

| Change | Rows |
|---|---|
| The packed record, and one copy per block | Images, file, controller |
| Lineages are updated and written without objects | Lineages; their write is not in the benchmark |
| `WriteBatch` keeps the last partition that it decoded | Controller |
| `BrokerIncarnation` and `PartitionId` have written-out `equals` and `hashCode`. With C1, the generated `equals` was 30% of encoding a Metadata response | All, with C1 |
| A 61-bit mask of each partition's replicas, so that a broker's change does not decode all partitions | Metadata response |

| Not done | Why |
|---|---|
| Writing a large `metadata/lineages` only every 5 to 10 s | Written, then dropped: it trades durability, and `ObservedLineagesTest` requires the write within 2 s |
| Resending proposals less often while many are open | It would save the controller some decoding, but lengthen a controller's failover. Not measured |
| Reviewing waiting leaders less often | At most 6% of the profile, and it delays hand-overs |

## The fleet afterwards

In single runs, a broker's kill stalled 0.8 s, the controller's 0.2 s, leader moves 0.9 s, `rack-pattern` 10.9 s and a rolling restart 6.5 s. A rack's failure stalled 17.9 and 17.8 s, where the earlier build had 16.1 and 15.6 s on another day.
There were no alternating runs, so neither that nor the single broker's 0.8 s, after 1.0 and 1.4 s, shows an effect of the change.

| Seconds after the rack's failure, in one run | 5 | 10 | 15 |
|---|---|---|---|
| Unacknowledged records | 1,745 | 22 | 21 |
| Of 120,000 assigned partitions, those without a Fetch response for over 3 s | 47,644 | 12,474 | 242 |

Producers have thus recovered within 10 s, and the stall is the consumers'. A client process ran out of open files in that run, and two brokers were marked slow.

The kernel's automatic scheduling groups give each node, which has its own session, the weight of all 15 client processes together. With a session for each client process, one run
stalled 11.6 s, but had two controller elections, and a client again ran out of open files. We did not keep that: it changes the benchmark and not the product.

## A cold start

On 90 brokers the stall was 61 s. The brokers registered within about 30 s, and a controller became active seven times. We did not fix that.

With 15 brokers on five shared cores, and all processes killed, a broker took 8.8 CPU seconds in the next 45 s: 1.9 for compiling and at least 1.3 for loading classes.
The stall was 51 s, with four controller elections. With `bin/create-aot-cache` it was 42 s, with two. Each is one run.
