# Group coordinator

## Problem

Kafka's `GroupCoordinatorShard` returns records and expects its host to log them, to hold replies until
they are committed, to roll back on failure and to compact the log. Our log has no key compaction, and
after a failed append later batches can still land.

## Decisions

**No rollback.** Kafka keeps a snapshot per uncommitted offset and serves reads from the last committed
one. Classic groups are not covered by those snapshots anyway. We read the latest state, hold every reply
behind the pending writes, and reload after any failure. A heartbeat can wait for one or two commits.

**A barrier write instead of watching the high watermark (H25).** "Wait until HW equals the log end" needs
an argument that no earlier batch is still queued in the leader. An empty write is ordered behind all of
them. It also keeps an under-replicated partition in the loading state instead of a cycle of load and
failed append. The cost: no OffsetFetch while the partition refuses writes.

**Our own framing instead of one log record per coordinator record.** An assignment or a protocol migration
is valid only as a whole and can exceed any batch limit, and a classic group is a single record (10,000
members with 400 topic names each: about 50 MB). Writes are byte strings split over batches, with first and
last flags. We lose compatibility with tools that parse Kafka's offsets topic.

**Load from a key map, not in log order.** KIP-848 records depend on order: replay throws if a partition's
new owner appears before the old owner's release, or if tombstones come in the wrong order. Options:

1. Copy everything in one atomic write and replay from it. Commits stall for the copy, which is about
   40 MB at 444,000 partitions.
2. Fold the log into the latest record per key, then replay by record type. Copies can be incremental and
   in any order. It costs a second reference to every live record, and 24% of the profile at 444,000
   partitions (`LiveRecords.applyRecord`).

We built 2 only.

**Assignment interval.** 10,000 members joining over 5 s, 40,000 partitions; all variants ran at the same
time on a loaded machine, so compare the real times only roughly.

| Interval | Simulated time to balance | Real time | Four members |
|---|---|---|---|
| 0 | not finished | over 100 s | |
| 100 ms | 10.0 s | 16 s | |
| 500 ms | 9.95 s | 11 s (with 5 s heartbeats) | within 1 s |
| 1,000 ms (Kafka's default) | 9.85 s | 13 s | 1.15 s |

**Heartbeat interval by group size and activity.** With Kafka's fixed 5 s, four members were not balanced
after 10 s; with ours they are within 1 s. The large group took 10 s either way.

## With real processes

One run with a throwaway protocol client: three brokers, 40,000 partitions of three replicas, three KIP-848
groups of 10,000 members on different coordinators, 20 members per connection, no produce traffic. The
32-core machine had a load average of 400 to 680 from other work. Every member held exactly four partitions
22.8 s after the start. In the next 30 s, 181,923 commits succeeded and none failed (p50 46 ms, p99 823 ms,
waiting for the shared connection included). Each group thread used 11 s of CPU in all.

confluent-kafka 2.14.0 got its first assignment in 0.3 s (KIP-848) and 0.6 s (classic), and in 1.6 s as the
cluster's first group, which creates the offsets topic and loads the library. kafka-python 2.3.0 (also
with `api_version=(0, 11)`) and KafkaJS consumed, committed and read their offsets back.

## Wrong guesses and library findings

- We expected the assignor to dominate. It is 3% to 8% of the profile. With 400 topics a third of the time
  goes to `maybeUpdateSubscribedTopicNames`, which recounts a member's subscription on every change of its
  assignment.
- A classic JoinGroup with a stale member ID makes Kafka 4.4.0 drop an empty KIP-848 group from memory
  without a record, after which OffsetFetch returns -1 for every partition. We refuse that join first;
  removing the guard fails `keepsOffsetsWhenStaleClassicMemberJoinsEmptyConsumerGroup`.
- The assignment interval compares the wall clock with a timestamp from the log, so a failover to a broker
  whose clock is an hour behind suspends assignment for an hour. We clear those timestamps on load and give
  the library a clock that does not jump.
- A retried JoinGroup replaces the first one's future, which is then never completed. `BlockedRequests`
  answers it.
- Classic member IDs come from `UUID.randomUUID()` inside the library, so simulations with classic groups
  are not exactly reproducible.

## Checking the tests

Each of these edits failed at least one test: replying before the commit, advancing the log start before
the copy ends, copying superseded records, loading one batch short, and removing either library workaround
for joins and clocks. Removing the rule that a group has one type failed none, so `LiveRecordsTest` was added.
