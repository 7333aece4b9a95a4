# Final check of the promises of 0.4.0

A model that wrote no product code ran unchanged archives as separate processes, and recorded Java 4.4, librdkafka 2.14, kafka-python 2.3 and KafkaJS 2.2.
[`experiments/promise-check`](../experiments/promise-check/README.md) repeats everything with one command. Clients had default timeouts, apart from one producer and one group each of Java and librdkafka with
the files in `config/clients`. Producers were idempotent, and KafkaJS's had unlimited retries. The checker detected all 18 mutations of a real history.

**On the final code, no acknowledged record was lost, duplicated, reordered, changed or skipped.** The limit of 5 s did not hold for every client; see [stalls](#stalls).

The machine had 32 cores and a load average of 40 to 150, much of it at idle priority. Each scenario shared 6 to 12 cores with up to three others. The 30 brokers had 18.

## Promises

| Promise | Check | Result |
|---|---|---|
| An acknowledged record keeps its offset and content | All acknowledgements and reads agree with each other, with the sent checksum and with a final read | Held |
| Writes are refused with one replica | Nothing that is sent while two of three brokers are down is acknowledged or read | Held |
| Replicas are identical; the latest offset never decreases | `cluster verify`; ListOffsets against earlier answers, acknowledgements and reads | Held |
| A consumer is never skipped ahead | No group passes a record, and a consumer without a group reads each once, also from followers | Held |
| It is told the exact divergence | A forced election removes two epochs under a Java consumer. Removed offsets stay unused, and `quarantine restore` twice appends each record once | Held |
| A retry appears once, in order | One offset per record, and rising sequences, also after dropped responses | Held |
| A partition serves within 5 s of one failure | The longest delay of each client | Held, with the exceptions below |
| Acknowledged commits are durable | OffsetFetch against earlier commits | Held |
| Transactions are atomic | Java and librdkafka. No record is read before its commit was requested, committed ones are complete, and fetched offsets belong to committed ones | Held |
| Compaction keeps the latest value, and no deleted key returns | Repeated scans | Held |
| Retention deletes nothing early; a protected group loses nothing | Earliest offsets against send times; a group pauses 12 s under a retention of 5 s | Held |
| Tiered records stay readable | Replays from Garage through broker faults and a paused bucket | Held |
| A copy on the same bucket deletes nothing | A restored backup and its original each purge a topic that the other reads | Held |
| Undelete restores topics, records and group offsets | Each after an empty or old disk, and the three cases of finding 1 | Held |
| A recreated topic reuses no offset | Three libraries' groups, and a disk from before the recreation | Held |
| Shards and several disks | One of two disks is empty or old; a third shard and a rebalance during a kill | Held |
| Damage is repaired | 30% of two brokers' segments have a flipped bit or are deleted | Held |
| Old or empty controllers catch up; `cluster recover` keeps everything | The same histories | Held |
| New certificates apply within 5 s | Both authorities are replaced under load, with invalid files in between | Held: 1.6 and 3.7 s |
| `epochlog dev` | The standard load; one line on stdout; its data is deleted | Held |
| Producer pacing keeps these promises | A producer exhausts its buffers during a kill. Pacing is now off by default, so the scenario turns it on | Held |

## Runs on the final code

All ran on f218e043, except where 7364e68a is named, which adds one fix of relayed calls. Each ran once. *Small files* are checkpoints of 1 MiB and segments of 256 KiB.

| Scenario | Faults | Acknowledged records | Reads | Committed transactions |
|---|---|---|---|---|
| `thirty-brokers`: 13,606 partitions, two shards each, small files | 6 | 872,268 | 3,130,761 | 2,856 |
| `single-faults`: default settings | 11 | 276,781 | 2,384,608 | 3,154 |
| `shards-and-tiers`: small files | 11 | 290,281 | 2,423,506 | 2,982 |
| The same, on 7364e68a | 11 | 293,749 | 2,435,066 | 3,307 |
| `outages`: small files | 7 | 199,584 | 1,555,824 | 1,618 |
| `undelete` | 6 | 81,922 | 322,736 | 704 |
| `certificate-renewal`, on 7364e68a | 4 | 143,924 | 1,111,489 | 1,099 |
| `dev` | 0 | 35,958 | 243,213 | 196 |
| `producer-pacing` | 1 | 712,298 | 724,596 | |
| `librdkafka-flaky-network` | 10, of four disconnections each | 189,476 | 189,476 | |
| `kafkajs-pauses` | 45 s of random pauses | 68,339 | 68,339 | |
| `kafkajs-failover` | 3 | 25,702 | 258,384 | |
| `follower-reads` | 3 | 12,132 | 84,924 | |
| `damage` | 2 | 64,160 | 373,788 | |
| `copy-on-same-bucket` | 1 | 62,646 | 62,646 | |
| `health-with-hidden-topic` | 3 | 20,000 | 20,000 | |
| `forced-election`, `recreated-topic`, `undelete-as-with-recovery`, `undelete-records-at-lagging-leader` | Directed | 8,500 | | |

`certificate-renewal` first failed on f218e043, by a fault of the test. Retention overtook the final read, which got `OFFSET_OUT_OF_RANGE` for records that were 10 s old
under a limit of 5 s. The test now removes the limit before that read; the checker is unchanged.

## Stalls

Each value is the longest time from a send to its acknowledgement, or from that to a group's first read, in seconds.

| Fault | Load average | Java, librdkafka, kafka-python | KafkaJS |
|---|---|---|---|
| **30 brokers:** the leader of 454 partitions is killed, twice | 142 to 151 | 1.3 | 9.5 |
| **30 brokers:** four successive leaders of a partition with three replicas lose their connections; four changes in 3.0 s | 142 | 4.2 | 8.5 |
| **30 brokers:** four successive leaders of a partition with six replicas are killed; four changes in 1.6 s | 131 | 2.3 on that topic; **17.2** on others | 33.9 |
| **30 brokers:** that leader of 454 is isolated, and then killed during its truncations, twice | 104 to 118 | 3.2 | 2.8 |
| One of three or four brokers is killed, paused, isolated from the nodes, emptied or restored | 63 to 119 | 3.6 | **14.9** |
| One broker is cut off from its clients too, for 8 s | 118 | **13.4** by default; 1.3 with `config/clients` | 18.3 |
| All nodes reboot, one on old disks | 108 | 16.4 | 57.3 |

Killing four brokers exceeds the promise: partitions with three replicas lose two, and wait for the restart 6 s later. At default settings, three replicas did not reach four changes
within 2 s. The brokers counted at least 353 truncations, 37 of them over several epochs. The kill during a truncation follows the first counted one by up to 0.4 s, while each write and sync is
delayed by 0.3 s; which write it interrupted is not known.

### KafkaJS's consumer

Its stalls of 21 to 45 s in earlier tests are the client's. It retries its failed coordinator for about 10 s without asking for another, waits 10 s, and joins as a new member. The group then waits
until the previous member's session of 30 s expires.

| A broker is killed | Its default groups | Its groups with a session of 6 s and one retry | Other groups |
|---|---|---|---|
| epochlog, 978d1746 and f218e043 | 28.0 to 30.8 | 5.7 to 7.3 | At most 1.5 |
| Apache Kafka 4.4.0 | 30.2 | 6.2, 14.0 | 8.2 to 12.1 |

## Findings on earlier commits

| | Finding | Outcome |
|---|---|---|
| 1 | Three bugs that had been found by reading all reproduced on 978d1746: `undelete --as` lost a group's offset in a recovery, a lagging leader answered `OFFSET_OUT_OF_RANGE` after `undelete-records`, and `health --wait` ignored a hidden topic | Fixed in 2d04b871 and ac424dfb, and retested |
| 2 | **KafkaJS acknowledged 92 records that it never sent** | [Fixed](bug-empty-produce.md) in 5dd60fc9, and retested |
| 3 | librdkafka with `client.rack` stopped reading a partition whose follower became its leader, until the next leader change | Since f218e043 only the Java client is redirected. Retested: 1.8 s |
| 4 | Once, on 30 brokers, a librdkafka producer stayed on a former leader of two partitions whose leadership had left and returned within 4 s. 22 records timed out after 300 s | Open in the client, and in the manual. Not reproduced in 80 disconnections |
| 5 | New certificates took up to 6 s | Fixed in 9a6a7dcd, and retested |
| 6 | The manual's restore at new addresses lacked `broker declare-stopped`; `epochlog dev` left an empty directory | Fixed; the latter was not retested |
| 7 | Once, while 30 brokers and their clients were starved of CPU, a Java member with `group.protocol=consumer` expired, rejoined, and failed with "No current assignment for partition". Its group missed nothing | Not diagnosed; probably a race between the client's threads |
| 8 | On six cores that two clusters shared with a full test suite, at a load average of 250, one cluster had no complete ISRs within 180 s. That history has no final read, and no conflict among its 633,577 acknowledgements and its reads. It first showed finding 2 | Not diagnosed beyond the starvation |

Findings 3 and 4 are one race in librdkafka, described in its [pull request 5593](https://github.com/confluentinc/librdkafka/pull/5593). If a second leader update arrives before a partition has left its broker, the partition
lands on the wrong one, which the client then takes for a preferred replica. A debug log shows that for 3; for 4 it is inferred from the source and from the broker that the client kept sending to.

Wrong guesses: that `UNKNOWN_LEADER_EPOCH` would avoid finding 3, although the client reverts to the leader after every leadership error; and that a kill could follow an `ftruncate`, although a truncation changes no file.

## Not checked

- Power loss and the syncs themselves: a reboot was a kill with deleted proofs, and an old disk was a file copy. That two replicas hold a record at its acknowledgement is tested only by losing disks afterwards.
- Separate machines, packet loss, more than 30 brokers, more than about 100 clients, and sustained rates above about 4,000 records a second.
- Full disks, clock jumps, WAL damage, five controllers, upgrades, SASL, ACLs, quotas and `client.tls.provider`.
- Transactions of kafka-python and KafkaJS, a fenced transactional producer, and Kafka Streams.
- A bucket that loses or corrupts objects, and any other than Garage.
