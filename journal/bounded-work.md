# Bounded work on the state and group threads

Four scripts showed one mistake: a task whose length, or whose number of requests, grew with the transactions, groups or topics. The bug entries have their figures:
[commits](bug-simultaneous-commits-stall-brokers.md), [reviews](bug-review-fails-each-new-leader.md), [waiting batches](bug-waiting-batches-stall-other-producers.md) and
[deletions](bug-topic-deletions-block-coordinators.md). All runs had six nodes and the clients on four shared cores, and most cases ran once or twice.

## Decisions

`StepQueue` is the one implementation of slices and windows. A slice ends after 1 ms or 256 steps; the count also ends it in a simulation, where a task takes no time.

| Question | Chosen | Not chosen |
|---|---|---|
| The order of markers | Partitions alternate, each in the order of the decisions | Alternating transactions: all would complete at the end, so a failover would repeat everything. One queue: a small transaction would wait behind a million markers |
| The window | One for each destination | One for the broker, which a frozen destination would fill |
| Many markers in one message | Not built. A window's messages already share a socket write and a WAL write | It needs feature version 5, and the scripts pass without it |
| Relays and timeouts of `CallLink` | Unchanged, since the windows bound their calls | |
| Finding the offsets of a topic | Counts of the distinct topics, then a scan | An index takes memory for each pair |
| A deletion with many groups | Each offsets partition reviews atomically, one at a time | A profile was flat, at 30 µs for each pair. Converting each group at its next request breaks the rule that the log has all markers of a deletion or none. Queueing requests until the review lets sessions expire |

No new rule was modeled. A partition with earlier topics is treated as one whose broker is behind, and a refused wait as a `Verify` without an answer.

With a broker killed 2 s into the simultaneous commits, at 991,433 pending markers, no other broker failed, a plain producer waited 1.2 s, and `read_committed` returned each of the million records once.
That script is `capacity/kill-during-simultaneous-commits` in `experiments/reproductions-0.5.0/topic-deletions.patch`.

## Simulation

The simulator has no cost for a task, so no seed finds the old behavior, and its workloads reach none of the windows. `experiments/bounded-work/small-limits.patch` lowers all of them to a
few steps or bytes, and delays each review by 700 ms. With it, seeds 1..350, 75000000..75000100, 80000300..80000500 and 82500000..82500100 passed. Of these 753, 305 refused a waiting batch and 382 postponed a review.

```sh
patch -p1 < experiments/bounded-work/small-limits.patch
bin/epochlog simulate --seeds 1..350
```

## Cost

`bin/epochlog bench transactions --producers 8 --warmup 20 --duration 10` ran alternately on a machine with a load average of about 100. The noise exceeds any difference, so the cost is unknown.

| | Transactions a second | For each broker CPU-second |
|---|---|---|
| Before | 421, 976, 521 | 188, 447, 220 |
| After | 614, 499, 572 | 269, 227, 260 |

OffsetCommit allocates one more object, for the condition on its topics. That was not measured.

## Audit

"By reading" means that nothing was measured.

| Lead | Verdict |
|---|---|
| L1, the catalog of each image | Fixed. An image without a change of topics costs one comparison for each topic. A stable barrier no longer reads all offsets |
| L2, purging records that only the bucket holds | Fixed earlier: brokers report the hidden data that they hold |
| L3, the copy for each upload | [Fixed](bug-upload-copies-whole-object.md) |
| L4, the log starts of the cluster | [Fixed](bug-bounds-map-grows-with-cluster.md) |
| L5, quadratic additions to a transaction | [Fixed](bug-large-transaction-logs-quadratically.md) |
| L6, the log start of `quarantine restore` | Fixed earlier, in `QuarantineCatalog` |
| L7, an open transaction stops uploads | Open, and confirmed by `OpenUploadLimitTest`; the manual states it. An object lists its aborted transactions (S17), so it cannot precede their outcome. Outcomes in later objects would change the bucket's format and its restore, which was not built |
| L8, retries of markers | [Fixed](bug-lost-partition-blocks-transactional-id.md) |
| C5, loads of an exited consumer | [Fixed](bug-exited-consumer-delays-bucket-reads.md) |
| Hidden offsets at 266% | [Fixed](bug-hidden-offsets-exceed-memory-limit.md) for groups with several topics |
| Deleting consumed topics | Confirmed at 9.8 s, and [fixed](bug-topic-deletions-block-coordinators.md) and [also](bug-forced-reviews-block-group-requests.md) for requests that forced the reviews |
| The recheck after 60 s; the review of pending offsets; markers after simultaneous timeouts | Fixed: all pass through windows |
| OffsetFetch and DeleteGroups read all hidden offsets | Found here by reading, and fixed: they look up each distinct topic |
| ListGroups with 980,000 groups, found by a later tester | [Fixed](bug-group-listing-fails-brokers.md), after the attempts below |
| `cluster health` with 19,000 topics | [Fixed](bug-health-slow-with-many-topics.md) |
| The stall of 6.6 s with four shards and TLS | Not repeated |
| Retries scan the cache | Open, by reading. One scan is bounded by the cache, and requests have a time budget |
| Recompression enlarges a batch | [Fixed earlier](bug-compacted-batch-grows.md) |
| Still one task, by reading | The load of an offsets partition; one partition's review, about 0.7 s at the memory limit; a checkpoint's copy of the open transactions; DescribeProducers for many partitions; the scan of an offsets partition's pending offsets for a group |
| The cases that the capacity tester did not run | Not run |

## A failed attempt: listings

With 980,000 groups, a Java client makes three brokers each gather and serialize all of them on the state thread. The tester saw 8 and 10 running brokers declared down, and no listing succeeded.
`experiments/bounded-work/listing-worker.patch` is the second attempt below. Neither was kept, since the failures remained. Each ran once.

| Attempt | One broker's listing | Brokers declared down | Tools that succeeded |
|---|---|---|---|
| A worker serializes the response, and peers reply in slices | 4.3 to 5.0 s | 6 | Kafka's |
| Also one serialization cache for each group, and shared strings | 2.3 to 3.1 s | 9 | `group list` |

A single listing failed no broker; three at once did. The cause of the remaining stalls was not measured. Garbage collection of the gathered objects is the guess, so the next attempt
should pass encoded bytes from the group thread to the socket, or not gather a large listing.
