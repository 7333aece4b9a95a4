# Producer snapshots as sorted runs, and the order of a rebuild

## Problem

8 million one-batch producers on one partition exhausted the heap. Five things grew with the producer count: the snapshot,
which was encoded in memory; the arrays from which the table was built; the Bloom filter; the map of changes when retention
dropped many segments; and the snapshot message with its WAL entry. Every 65,000 to 196,000 batches also rewrote all entries.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Why not |
|---|---|
| One file, rewritten by streaming at the same interval | Bounded heap, but 80 million producers cost about 600 rewrites of up to 1 GB. Feature version 1 does this. |
| One file, rewritten when the changes equal its size | A lookup then scans tens of millions of index entries, and retention cannot wait for it. |
| Files for disjoint ID ranges | Long-lived producers are scattered over all ranges, so each renewal rewrites all files. |
| Runs that a checkpoint merges | A merge of 1 GB takes about 20 s. The tail cache holds about 4 s of this load, so the whole broker would stall. |
| **Runs; small merges in the checkpoint, large ones on their own thread** | chosen |

## Wrong guesses

- The first design kept a Bloom filter over the highest IDs only. Each broker allocates from its own block of 4 million IDs, so
  with three brokers two thirds of the new producers would have needed a read. ID ranges that keep the widest gaps need none.
  Gap widths are capped, or the remainders of abandoned blocks would displace the current ones.
- File IDs outside checkpoints first started at the WAL sequence plus the checkpoint number. The crash test found that a process
  that crashes before it advances either leaves a file that the next one regards as its own, and never deletes. Each process now
  takes a pseudorandom range.
- The copy first stopped on a full disk, where the expired records that it replaces may be what fills the disk. The follower now
  raises its log start first, and stops only when the reserve is exhausted.

## Transfer

The source merges its runs into one temporary file. Sending the runs themselves would save that pass, but would have to pin files
that merges and retention delete. A copy of 1 GB takes longer than the interval of retention, so the leader holds its log start
meanwhile. A state of up to 8,192 entries stays in the message and the WAL: a file costs each of 1,333 partitions two syncs and a connection.

## Measurements

`docs/reference/scale.md` has the run with 80 million. The rate stayed between 60,000 and 140,000 producers a second, depending on the
machine's other load. Entries written per producer: 3.2 at 4 million, 6.1 at 16 million, 7.8 at 32 million, 9.2 at 80 million.

## Order of a rebuild

The catch-up queue was first in, first out, so all partitions finished together. A fixed number of slots would have needed rules
for a replica that is slightly behind, for a restart, and for a partition that never catches up. Ordering by lag covers all three.

| Single runs; command in `docs/internals/storage-format.md` | Rebuild | Before the first partition rejoined | Replay |
|---|---|---|---|
| Window of 4 MiB, 2 readers | 170 MB/s, worst p99 444 ms | up to 260 MB/s | 156 MB/s |
| Window of 8 MiB, 4 readers | 220 MB/s, worst p99 660 ms | up to 350 MB/s | 87 MB/s |

The two settings were not measured separately, and the second run was worse in latency and replay, so the defaults stayed. The
replay lasted only 3 to 5 s, including the joins of 333 members on nearly saturated client cores.

## Limits

- One thread merges and exports, and file deletion waits for it: about 20 s per GB of state.
- A merge needs free space for its output. Only a disk that is already full prevents it.
- An interrupted copy of the producer state starts again.
- IDs that arrive in random order fall inside the ranges, and then each new producer needs a read.
- After the loss of both manifests a broker still quarantines all segments and copies everything.
