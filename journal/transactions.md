# Transactions

## Problem

Streams with `exactly_once_v2`, Flink and Spring need transactions. Kafka's coordinator is Scala on its own replica manager, so
none of it can be embedded. The hazards T1 to T22 come from the design notes.

## Where the coordinator lives

| Option | For | Against |
|---|---|---|
| A topic `__transaction_state` with its own loader, writer and compaction | Looks like Kafka; could run on the state thread | A second copy of H25 loading, group commit and the copying compaction |
| **Records in `__consumer_offsets`** | All of that exists and is tested; pending offsets need a generic record there anyway | Two thread hand-offs per request, and a large group's assignment delays commits |

Chosen by reasoning; the first was not built.

## Fencing stale markers (T11)

Kafka stores a coordinator epoch per producer and partition, and lets markers raise the producer epoch. Here that would change
the producer runs, their merge and the index, for state that is never forgotten. It also does not stop a repeated marker of the
*same* coordinator from ending the next version 1 transaction.

Instead each transaction has a number, which a leader learns when it admits the first batch. It is only in memory. A leader that
inherits an open transaction asks the coordinator, which costs one more round trip after a failover. Markers are then outside
the producer state altogether, and a zombie is fenced because it has no open transaction and its `Verify` fails.

A first draft answered an `End` with a lower number than the admitted one without asking. That is wrong after a forced election
of the offsets partition, where numbers repeat; only equality is used now.

## Aborted transactions (T14, R15)

| Option | Why not |
|---|---|
| A list in memory and in the manifest | A client that aborts 100 times a second adds 260 million entries a month |
| A file per segment with Kafka's last stable offset in each entry | Another file to sync, repair and rebuild; Kafka's own omission came from a replica that computed that offset while catching up |
| **Follow the segment index forward to each producer's next marker** | Chosen. The outcome is a function of the batches alone, so repair and rebuild need nothing new. A long transaction costs a long scan, so the last 256 per log are remembered |

## Open transactions after a deep truncation

The design put them into the producer snapshots. Those load lazily, but librdkafka's default is `read_committed`, so every new
leader would have had to read files before its first Fetch. They are in the manifest instead. That loses the state at an
arbitrary earlier offset, which only a truncation below the high watermark needs. Scanning the whole index for it would take
about 15 s for each 30-day partition (estimated), hence the anchors.

A snapshot for a rebuild lists no open transactions (T15): one that has a retained batch opens again at that batch, and one that
has none hides nothing.

## Faults that an independent test found

| Fault | Found by | Fix |
|---|---|---|
| A replica that restored its segments after a lost manifest knew none of their transactions, and served aborted records | Simulator | The WAL entry says whether a segment has any; the table is then recomputed |
| Version 1, after a forced election had removed an abort marker: the next commit of that epoch committed the aborted records | Reading, then a scenario | A commit applies there only if no other transaction had the identity |
| A transaction committed although a forced election had removed all of its batches in a partition | Reading | The coordinator stores a sum of forced epochs, and compares it at EndTxn |
| A repeated sequence gap was appended, so a transaction could commit without a batch | Reading | It fails. The first fix also failed batches whose producer entry was only unreadable (4 of 1,500 seeds) |
| After a reuse of sequences, a retry was compared with the aborted copy, and appended twice | Simulator | The cached comparison is skipped below the open transaction |
| A delayed TxnOffsetCommit replaced the next transaction's offset; a delayed AddOffsetsToTxn began a transaction | Reading, simulator | The connection order covers both, and outlasts the decision |
| A current batch shared the refusal of a delayed one whose `Verify` it had joined | Simulator | It is verified again |
| DeleteGroups and OffsetDelete left pending offsets; an idle log kept its cached aborts | Reading | Removed |
| `quarantine restore`, `consume` and the billing example took aborted records for ordinary ones | Reading | They need a commit |

Random delays of up to a second almost never put a delayed TxnOffsetCommit between the next one and its EndTxn: that mutation survived 1,000 seeds.
With a producer that waits for the copy before it ends, 2 of 60 seeds detect it. The mutation that sends markers before the decision is committed also survived
1,000 seeds, and was dropped. It needs a coordinator that reaches a partition's leader but none of its own followers; only a unit test covers it.

With all disks full, a marker does not commit, because the followers are no longer healthy. It follows once there is space.

## Clients

- The benchmark's first run with 32 producers ended with `INVALID_TXN_STATE`. Java's `Sender` evaluates `accumulator.hasIncomplete()` before it locks the
  transaction manager, so a whole transaction can fit in between, and its EndTxn then goes first. That cause is from the source, not from a trace. The error did
  not recur in 720,000 transactions with `flush()`.
- librdkafka corrupted its heap once when three broker threads were fenced together, and hung in the destructor of a fenced producer while a broker was down.
  The history test avoids both. Neither was tried against Kafka.

## Speed

The target was met before any change: with one producer, a p99 of 34 ms against Kafka's 134 ms, and 51 transactions per CPU-second against 8. Letting the
mailboxes' pace follow the batching delay gave 26 to 29 ms, but with a warm-up of 60 instead of 40 s, so that gain is not isolated. The four writes in series stay.
