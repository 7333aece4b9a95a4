# Key compaction

Streams, Connect and MirrorMaker do not start without `cleanup.policy=compact`. The starting point was a set of rules that passed a randomized model
with one-record batches: a replicated point and horizon, and a cleaned offset per replica.

## Removed offsets

| Option | Verdict |
|---|---|
| Real gaps, as in Kafka | The tail cache, WAL replay, replication and repair all assume contiguous offsets, and epoch starts would need offsets on the wire. Not built. |
| An empty header for each removed batch | Boundaries stay equal on all replicas, but a topic of one-record batches keeps 61 bytes per update forever. Not built. |
| One filler for each run of removed batches | Chosen. Boundaries differ between replicas, so fillers are clipped. |

My first plan clipped a filler to every read offset. A log start can lie inside an original batch, though, and a follower that starts there can never continue
from a leader that still has that batch. Fillers are therefore clipped only at offsets that are boundaries on some replica.

Empty batches are not harmless to clients. From their sources:

| Client | A response without records |
|---|---|
| KafkaJS 2.2 | never advances. If a batch has only records below the position, it advances by one offset per Fetch |
| librdkafka | advances, but doubles its fetch size, and reports an error from 1 GiB |
| sarama, franz-go | advance |

So Fetch skips to the first batch with a record at the position, and the last record below the horizon stays.

## Producer state

A producer snapshot at the point would avoid permanent headers, but needs a second kind of snapshot in rebuilds and repairs. The snapshots already keep every
producer forever, so headers only change the constant. Sixteen stay instead of Kafka's one: with `min.compaction.lag.ms=0`, any in-flight batch can be
removed before its retry arrives. With five, one simulator seed failed a retry that six stored batches followed. Sixteen only makes that rarer; a complete
answer needs a record of whether the removed sequences were contiguous. A rewritten batch has the original maximum timestamp as its base timestamp, which the check for renumbered batches needs.

## Changes to the modelled rules

| Change | Model |
|---|---|
| A repair refuses every source with a lower cleaned offset, which makes that offset monotonic | Wrong: 3 of 38,041 seeds deadlock. The only intact copy is on a follower that cannot compact, because it cannot fetch past the leader's damage. Removed from the code. |
| A damaged replica behind the horizon marks its prefix as missing instead of rebuilding, so it keeps its log end and needs no new registration | With the next three: 0 of 1,000,000 seeds fail, with 303 such discards. Without the discard, 3 of 976,201 fail. |
| A follower whose leader is behind its horizon rebuilds instead of waiting | as above |
| The time of the next horizon survives a leader change. Otherwise daily leader changes would keep every tombstone | as above |
| No marker is kept for producer state | as above |

The model does not require convergence when a stale replica discards the only intact copy of a range, which takes an old disk and damage on every replica.
It keeps the rule that a repair brings its aborted transactions. The code has no such lists, and finds outcomes from markers instead.
Forced elections are not modelled; the simulator covers them.

## What the simulator found

- `retention.bytes` deleted too early. A pass that began inside a segment underestimated the size at its end, which overstated the bytes after it. That size now
  comes from the index entries that follow.
- A duplicate, in 1 of 1,000 seeds. A batch was emptied, then deleted by an operator, then sent again in a new producer epoch. For deleted batches the check
  took timestamps from the index, which had only those of the remaining records. The index now has the original ones.
- Two seeds in 1,000 lost a compacted range on every replica. After a forced election, followers marked that range as missing and repaired it from the leader.
  A second forced election chose such a follower, and the others discarded the remaining copies. Followers now overwrite the range, and discard nothing first.
- The fault that damages each batch on one broker only identified batches by header, so it damaged two versions of one compacted batch. It now goes by offsets.
  Reading that seed also showed that such versions counted as contradicting each other in a salvage.

## Memory and time

A fixed table with several passes, as in Kafka, is quadratic in the number of new keys. An external sort is linear, but needs temporary files with checksums
and cleanup; I did not build it.

The first version took about 0.7 µs for each record that a pass looked up, two thirds of it waiting for the table's memory. A Bloom filter of 4 MiB,
indexed by CRC-32C, now answers for most absent keys before the SHA-256 is computed.
The roughly 1.7 billion lookups for 100 million keys then took 900 CPU-seconds in all, on an overloaded machine. I did not measure the two versions under equal load.
