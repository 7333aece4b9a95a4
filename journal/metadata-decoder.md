# Metadata decoder

**Problem.** Every broker's state thread decoded and applied every record of the cluster. When 334 of 1,000 brokers failed, that was 591,344 records, of which
1,751 concerned its replicas. Single tasks took half a second, so the surviving brokers could be failed too. `ObservedLineages` stopped at 100,000 entries
without a sign, and so lacked 83% of that failure's epoch starts.

**Decision.** A decoder thread computes each image. The state thread still decides whether to accept it, and gets the records of its own partitions and a
bit set of the other changed ones. Every broker keeps the whole image and its file.

## Measurements

`experiments/metadata-decoder/ControlPlaneBenchmark.java 1000`: thread CPU time in ms with 443,000 partitions, on a loaded machine. It has no network and no
replicas, and replaces five listeners with a pass over the records. There is one run before, and two after.

| Event | Thread | Before | After |
|---|---|---|---|
| 334 failures | State, total | 2,864 | 8 to 11 |
| | State, longest task | 522 | 1 to 2 |
| | Decoder: images | | 1,514 to 1,805 |
| | Decoder: lineages | | 1,027 to 1,355 |
| | File of the image | 4,632 | 694 to 730 |
| | Lineage entries kept (a count) | 100,000 | 591,344 |
| One failure, of a broker that shares no partition | State | 4.1 | 0.4 to 0.5 |
| Publishing a snapshot, without its chunks | State | 551 | 12 to 16 |

The next Metadata response for 12 topics took 53 ms before and 41 ms after, on the state thread. It is not in these totals, nor is the write of the lineages.

Each row of a thread is one change: the state thread's is the decoder and the filter, and the file's is appending payloads as received. Before, the file was
rewritten whenever 50,000 records were pending.

## Options

| Option | Result |
|---|---|
| The decoder owns the received image and accepts it | Not built: acceptance depends on the promised generation and the stored barrier. `WriteFencing` also takes the reported index as applied, so it may advance only on the state thread |
| **One computation at a time, prepared and accepted on the state thread** | Chosen. Confirmations and replies already wait for their image's index, so none overtakes it |
| Apply small deltas on the state thread | Not built: it saves two thread switches, but the simulator would then hardly run the other path |
| Lineages on the thread that writes their file | Not built: a hung disk would queue records without limit. On the decoder they delay the next image instead |
| Pass on every partition with a forced or recovery election, for former replicas that still truncate | After a recovery that is every partition. `ReplicaSet` instead looks up its unassigned replicas in the bit set |
| Keep the copy on nine brokers only | Not built: it narrows R16's recovery, and has no model |

## Lineages

Entries are now varints in one array per partition, and the file is written in batches. The limit is 10 million entries. No limit leaves a partition without its
first two and its newest entry: the first missed epoch decides about the replica that left first, and the earlier code dropped exactly that one at 1,024. Each drop is counted and logged.

## Remainder

- The image of a large failure is still late by the decoder's time. Deltas in the image's own encoding would cut that (41 ms in a prototype), but need a new format.
- The state thread still scans all partitions when an incarnation begins, in `RestartProgress` until the broker is ready, and when the cluster's topic defaults change.
  It also encodes Metadata responses.
