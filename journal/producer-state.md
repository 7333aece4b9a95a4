# Producer state: a cache of last sequences over state that is derived from the log

## Problem

A broker can have 6 million (producer, partition) pairs, all active, and must never forget one. At that size nearly every
batch changes a different entry, so "write the changed entries" is as much work as the batches themselves.

## Options

| Option | Memory for 6 million | Why not |
|---|---|---|
| Five batches per entry in memory, with an undo overlay | over 440 MB (74 bytes each, calculated) | does not fit beside the tail cache in 1 GiB |
| One journal of changed entries, loaded at start-up | the same | the state thread encodes it, and restart time grows with it |
| Snapshot per log, plus a scan of the segments after it | small | a restart reads hundreds of MB of records |
| **Snapshot per log, plus producer fields in the segment index** | 175 MB (calculated) | chosen |

Only a retry needs the last five batches, and retries are rare. Memory therefore holds epoch and last sequence in a
16-byte slot. A retry is answered from the tail cache's batch metadata, or else from disk. The overlay of uncommitted
batches is that same metadata, so a truncation invalidates slots and undoes nothing.

The writer threads derive all on-disk state from batch headers; the state thread does nothing per producer at a
checkpoint. Spilling is the same operation as loading after a restart: a reader thread builds a table of the most recent
entries and a Bloom filter of the others. A highest-spilled-ID check alone would not do, because producer IDs need not
arrive in order.

## Measurements

Conditions as in `storage-layout.md`; 200-byte batches, a 400 MiB heap, one run each.

| Case | State thread | Writers | Readers | Checkpoint, longest | Open after kill |
|---|---|---|---|---|---|
| 1,333 logs, 4,500 producers each, 12 million batches | 2.8 µs | 1.6 µs | 0 | 0.7 s | 1.1 s |
| 1,333 logs, 3 million one-batch producers | 4.4 µs | 1.9 µs | 0.1 µs | 0.5 s | 1.3 s |
| 3 logs, 1.5 million one-batch producers | 3.3 µs | 1.2 µs | 1.5 µs | 0.5 s | 0.8 s |

In the last two, no new producer on a led partition needed a read.

## Limits and wrong guesses

- The limit per log was first an equal share of the total. One busy topic beside thousands of idle partitions would
  have spilled with memory to spare, so a log now gets more while the total allows.
- Rewriting a snapshot reads and writes all entries of that log, on a writer thread. It happens each time retention drops
  a segment, so a log with millions of past producers and a short retention pays for them at every checkpoint.
- A log with more than 65,536 producers that all stay active pays a disk read for some of their batches.
