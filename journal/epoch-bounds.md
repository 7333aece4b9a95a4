# Bounding epochs and deleted topics

Three structures grew without bound. Assumed: 40,000 partitions, 1,333 replicas per broker, ten leader changes per partition and 1,000
topic deletions a day. One run each, on a busy machine and a simulated disk; the command is in [Scale](../docs/reference/scale.md).

| After a year | Before | After |
|---|---|---|
| Lineages | 1.15 GB (extrapolated from 314 MB for 1,000 epochs) | 25 MB (extrapolated from 400 partitions) |
| Histories: heap, manifest, opening | 362 MB, 33.5 MB, 1.0 s | 23 MB, 19.6 MB, 0.5 s by the encoding alone; 0.4 MB of manifest once pruned |
| Manifest entries for one epoch in each log | 33.5 MB | 88 KB |
| Deleted topics: heap on every node, snapshot | 25 MB, 7.8 MB | 1,463 records, 23 KB |

The earlier history figures omit a second list, the epochs in batch headers, which was as long. It now has 16 entries.

## Epochs

R11 planned to move old history to disk. That was not built at first: about 25 synchronous lookups would become reads that can fail, and the
file would need its own repair. It is also not needed for expired records. A forced leader truncates to the lineage and leaves a gap,
so the gap's start is the exact divergence of every older position. The price is that retained epochs stay in the heap: 23 MB a
year per broker if nothing ever expires.

Two wrong guesses, both found by the simulator, cut a log with unknown epochs at its high watermark:

- A follower older than the leader's history removed committed records before its snapshot arrived (seed 196). It now keeps
  everything below the start of that history, and the snapshot replaces it.
- A replica that had left the assignment quarantined committed records (seed 2039, with pruning also while replicas were absent).
  It now cuts only at gaps. Only a forced leader still uses the high watermark.

## Archives

Retained epochs later moved to disk after all. After a year the whole store has 4.5 MB of heap instead of 23.4, and 1.6 MB of manifest
instead of 19.6.

| Option | Result |
|---|---|
| Map the file | Rejected: the state thread would block on page faults, and crash on EIO |
| Derive old epochs from batch headers | Rejected: empty epochs are lost, so replicas' histories would differ |
| A file per 256 epochs | Rejected: their descriptors grow without bound |
| One file per log; a lookup that needs it throws, and its task is repeated after the read | Chosen: no caller has to predict which entries it needs |

A repeated task must change nothing before its last lookup. `Subscription.sendEpochStarts` moved its cursor between two lookups, so an
empty follower missed the first epoch. It refused the next batch and reconnected, which hid the bug unless the archive exceeded the cache:
400 seeds passed, and seed 8567 did not. The same path also added cached batches to a response outside the scheduler. After the fix, 2,500
seeds had no refused replication message other than by a checksum.

Remaining limits: a lookup reads the whole archive, 15 KB per year. An archive that is lost on every replica, or whose last epoch no other
replica has, is not repaired. Recovered controllers learn only resident epochs, at least 170, so the simulator uses small limits only in runs
that do not combine a controller restore with a forced election.

## Deleted topics

| Option | Result |
|---|---|
| Keep the newest N tombstones | Rejected: a broker that is away for longer keeps the data forever |
| Drop a tombstone once every broker has confirmed it | Rejected: one dead broker blocks it, and a restored disk or an old offsets log has no evidence |
| Retire IDs by a cluster-wide counter | Rejected: a restored controller would later retire the ID of a topic that it never knew, and delete its data |
| Retire IDs per activation | Chosen: a restored controller always has a new activation |

Retirements are the last records of a snapshot. In the first version they preceded the topics, so an incomplete copy showed live
topics as deleted.
