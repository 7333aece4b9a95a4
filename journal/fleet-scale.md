# What broke at 90 and 1,000 brokers

All runs were single runs on shared virtual machines; `docs/scale.md` has the conditions and the final figures.

## The image as objects

A partition took over 300 bytes as objects (calculated), so 444,000 filled a third of a broker's heap. Interning would
have left about 150. We hold each partition as varints in a two-level persistent array, about 50 bytes, and decode on
access; the data path never reads the image's partitions. A snapshot's records are a view, so they never exist all at
once. With the per-broker index updated once per entry instead of once per record, a controller's restore fell from 6.2 s
to 1.8 s. Topic creation barely gained (9.3 s to 8.8 s on a loaded machine, with a flat profile). We expected compression
to shrink the brokers' snapshot to 12 bytes a partition; random followers leave it at 16.

## Two-core machines

Three brokers at the full rate used 0.70 cores each, the tunnel 0.95 and the hypervisor 0.3; p99 was 1.6 s. We moved to
4-core machines and pinned the broker to two. The same load then cost 63 µs a message instead of 42, because an
unsaturated broker batches less: CPU per message compares only at equal rates and equal saturation.

## Metadata responses

The first fleet run collapsed at 1.1 million messages/s, with full collections for 5% of the time. Each ISR change
replaced every topic, so the next Metadata request encoded 40,000 partitions again, and each queued response kept its own
1.7 MB alive: 315 MB of byte arrays in a 512 MiB heap. The buffer limit then closed connections, and a closed connection
makes a client ask for metadata. Three changes went in together:

- Only changed partitions are encoded again, in blocks of 32 that responses share.
- Responses are limited to 100 MB/s per broker; a waiting request holds nothing. After a rack loss the mean wait was 0.9 s.
  We did not measure the rack loss without the limit, and it may prolong the consumers' recovery.
- The heap limit is 1 GiB. A 1.5 GB heap alone removed the full collections, but not the closed connections.

## The load generator

A light producer scanned all its pending partitions after each response, which took 6 of 8 cores once a broker was slow.
Its backlog is now indexed by leader; 60 shards then drove the full rate with 156 cores.

## A cold start that never ended

After a restart of 1,008 brokers, 1.46 million replicas each resent a position report every 250 ms. Each new active
controller decoded them on arrival, stalled for 2 to 3.5 s and was deposed: 70 terms in three minutes, with 484,543
partitions offline throughout. An acknowledgement for each Propose message would be the complete flow control, but changes
the protocol. Instead messages stay encoded until a write batch takes them, and a backlog drops resends. The same cluster
then recovered in 90 s with one more election. The brokers still send those 180 MB/s (calculated).

## Connections

The coordinator of a group of 10,000 refused members at the default of 10,000 connections, and the group never settled.
The default is now 50,000, capped below the descriptor limit.

## Not solved

- After the rack loss some consumers stalled for 181 s, although their partitions had leaders. Candidates: coordinator
  failover with 10,000 members, the Metadata limit, or the light client. Stock clients were not tried.
- At 750,000 and 1.5 million messages/s, consumers of hot partitions fell behind retention. We first blamed the Fetch
  queue's low priority, but it has its own budget in each iteration. Each gap follows about 950 records, one
  `max.partition.fetch.bytes`, so the round trip of a full response limits them. Next: a larger `receive.buffer.bytes`
  and an MTU of 1,500 instead of the tunnels' 60,000, then the segment read path. We should have used a retention longer
  than the run, and a lower rate, to get one verified 5-minute figure first.
- An idle broker with 12 to 16 peers uses 3% of a core. Its 100 ms timers are not aligned, and each session has its own
  heartbeat; we did not try to merge them.
- Broker IDs 175, 1175, 2175 and so on made kafka-clients' broker collection quadratic: decoding Metadata responses
  saturated the clients. Prefer consecutive IDs.
- The tail cache's index takes about 100 bytes of heap per batch and is not counted in `storage.cache.bytes`. Batches of
  100 bytes exhausted a 400 MiB heap.
