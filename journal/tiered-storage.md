# Tiered storage

## Problem

At the main job's rate, 30 days are 130 TB per broker, and a rebuild takes 12 days with a replica missing. The first design had rules S1 to S17 and
a model, `experiments/tiered-storage/tiered_storage_model.py`. [The manual](../docs/operating/tiered-storage.md) has the rules as built. This entry records where they differ.

## The local start is the log's start

| Option | Consequence |
|---|---|
| A second start field in `storage`, as designed | Changes the WAL, the manifest, snapshots, repair and every user of the log start |
| **The log's start is the local start** | No format of `storage` changes. Drops, snapshots and rebuilds are retention's code. Clients see `minLogStartOffset`, which has every expiry since feature version 4 |

The second option made "replace a broker from the local tail" free. It has three costs.

- Epoch histories are pruned by the local start. The answer for a pruned epoch was exact already, since gaps are never pruned, and the heap then does not grow with the years.
- A retry sees dropped batches as deleted ones: digests of the last five. If those decide nothing, the leader searches up to 64 blocks by the batch's timestamp for an exact copy.
- A local start that neither the pointer nor a deletion explains must not be shown. The leader answers retriable errors until it has looked for commit markers. If none
  explains it and the topic has had a retention limit, it is an expiry that the metadata lacks, and the next commit records it.

## Commit markers instead of metadata backups

The design called a pointer durable once a backup of the metadata in the bucket contained it. That needs a barrier each minute, an uploader of whole images and a second
pointer per partition. An empty object per commit, whose name identifies the root, gives the same for one more PUT, and a restore can list them.

The first guess was that the wait for most brokers' copies would make markers a formality. It does not: leaders restored a lost pointer in 6 of the 300 tiered runs
among seeds 83,000,001 to 83,000,600.

`commit_marker_model.py` has these rules, with a recovery that loses any pointers. It passes 4,000 seeds.

| Weakened rule | First failing seed |
|---|---|
| No marker | 4 |
| No confirmation by the controller after the marker's PUT | 3,470 |
| Leaders ignore markers | 3 |
| The first leader after a recovery looks for markers only after its start | 22 |
| A forced leader ignores the bucket | 5 |
| No read-back; deletion of later attempts; drops by the latest pointer | 2, 0, 14 |

The confirmation was missing at first, and 400 seeds of the model passed without it. A delayed marker can land after the next generation's leader has listed them. Its
writer would then delete the root that this leader continues.

The design needed the bucket only for a forced election. Here every first leader after a recovery waits for it, because the restore of a backup leaves
logs that are shorter than the bucket's, and a leader that started first would reuse offsets.

## Other departures

| Design | Built | Reason |
|---|---|---|
| Each replica decides its drops | The leader does, and followers follow its log start | One HEAD per object, and no durable pointer in the metadata |
| Producer state as incremental runs | The whole state with each object, in parts of 4 MiB | It reuses the export for followers. The cost grows with the producers of a partition |
| A leader adopts the log start of a verifier that has expired part of the range | The verifier compares what it has, and checks the checksums of the rest | Expiries are in the metadata, so the leader learns them anyway. The model does not cover this |
| A rebuilt replica backfills if its topic has no local retention | It starts at the leader's local start, which is then the log start | Only a leader that continued from the bucket lacks records, and its followers keep theirs |
| Superseded keys are deleted after a day, orphans monthly | An hourly listing of the expired and the recent names, and one further page | One mechanism. A reader of a deleted page gets a retriable error |
| Ranges of 4 MiB | Blocks of 1 MiB, eight of them prefetched | One block answers one default Fetch |
| Content-MD5 and CRC32C | CRC32C | The read-back finds what a service accepts wrongly |
| Batched commits | One request each | The controller batches its log entries, and the rate is 45 a second |
| The bucket as a `RepairSource`; a scrub of objects | Not built | |

Instance metadata is off by default: outside AWS, its link-local address can belong to anyone. The SDK's default credential chain ends there, so it is not used.

## Found while building

- The export of the producer state held the log start for 10 s whenever a drop reached its offset, because it looked like a follower's rebuild. Drops then lagged by 10 s,
  and the seeds dropped little during their faults. Only an export at the log start holds it now.
- A follower with an emptied metadata copy was asked to verify before it knew the cluster ID (seed 85,000,007).
- At `log.level=debug`, the SDK's HTTP client logged signed headers and records. Its loggers now stop at the info level.
- Seeds reached a forced leader below the pointer so seldom that the coverage check failed. With forced elections in a third of the tiered seeds, 11 of seeds 1 to 2,000 do. The mutation that
  ignores markers was missed in 1,000 seeds, and is now detected by a scenario.

## Measurements

`experiments/tiered-storage/run-row DIRECTORY ROW`. Three brokers, the controllers, the clients and Garage shared three cores of a busy machine. The load was 15,000 records of 1 KiB
a second on six partitions, not the main job. Every record was verified. Only the first row has three alternating runs, and no target counts as shown at the main job's scale.

| Target | Rows | Result | |
|---|---|---|---|
| Uploads cost at most 5 µs a message, and 10% of the p99 | `plain`, `upload` | 68.6, 71.0, 67.9 µs without; 89.5, 86.1, 89.1 µs with. p99 36, 41, 42 ms without; 141, 121, 135 ms with | Missed |
| A replay reads 80% of what the S3 client does | `replay-alone`, `client` | 142 MB/s in both runs. The client alone, between those runs: 131 to 247 MB/s over four rounds, and 286 to 462 MB/s half an hour earlier | Missed |
| The live p99 stays within 20% during a replay | `replay` | 222 ms, against 151 ms over that run; one run | Missed |
| A rebuild does not depend on the remote data | `rebuild-7`, `rebuild-98` | 174 MB in 4 s with about as much remote as local, and 126 MB in 2 s with 20 times as much; one run each | The bytes do not grow. The time until the ISR and the share of the link's limit were not measured |
| A bucket that is stopped for five minutes | `outage`, 3,000 records a second | The longest stall was 140 ms. The p99 of the sampled windows stayed near 30 ms, and was 59 ms just after the outage. A replay that began during it completed | Met; `TieredStorageFaultTest` checks that uploads catch up |
| Seven years of objects | `IndexTest` | 250,000 objects give a root below 16 KiB and two pages per lookup. The metadata has one pointer, and a start reads nothing | Heap and start-up time were not measured |

By thread, one `upload` run spent 2.4 µs a message on PUT requests, 6.9 µs on the verifier's GET requests of 1 MiB, and 15.7 µs in the compilers, whose share of the SDK is unknown.
The verifier now reads eight blocks per request. Two later `upload` runs took 72.6 and 67.0 µs, with a p99 of 106 and 82 ms. They include other changes of the data path and have no
alternating baseline, so they do not show what that change gains.

### After the claims and the pooled arrays

The same rows and cores, with Garage at `nice 19` and idle-priority work on the machine. CPU figures are not comparable with those above. Every record was verified.

A profile of `upload` showed young collections of up to 40 ms. They copied the 1 MiB blocks of each object, and the verifier's arrays of 8 MiB started concurrent cycles.
`ArrayPool` now reuses both, and the verifier compares without a copy. The three builds ran alternately.

| Build | µs a message | p99, ms | Allocated a message |
|---|---|---|---|
| No uploads | 39.1, 38.2, 41.3 | 48, 28, 26 | 0.5 kB |
| Uploads with fresh arrays | 55.6, 54.3, 54.0 | 239, 125, 58 | 6.0 to 7.0 kB |
| Uploads with pooled arrays | 47.6, 60.5, 56.3 | 50, 52, 57 | 3.1 to 3.3 kB |

The guess that this would also save CPU was wrong: the collector had taken under 1 µs. By thread, PUT requests take 2.5 to 3.0 µs, GET requests 1.1 to 1.4 µs, and the compilers
1.4 to 4.4 µs more than without uploads. The rest is spread over the other threads, and varies as much between runs. On an `http` endpoint the SDK hashes each payload with SHA-256,
which was a tenth of the Java samples. It was kept, because nothing else authenticates such a request. Reads of the tail cache cause most of the remaining allocation.

| Target | Result | |
|---|---|---|
| Uploads cost at most 5 µs, and 10% of the p99 | Medians above: 17 µs, and 52 against 28 ms. With small batches (`--clients light`, 150 producers, `linger_ms=5`, 12 partitions, three groups): 104.4 and 98.9 against 94.3 and 90.8 µs; p99 128 and 75 against 39 and 28 ms | Missed. The main job itself was not run |
| A replay reads 80% of what the S3 client does | 203 and 158 MB/s. The client alone, after each: 274 to 570 and 297 to 576 MB/s over four rounds. Before the first, beside a build: 144 to 156 MB/s | Missed |
| The live p99 stays within 20% during a replay | 90 ms, against 73 ms over that run and about 30 ms in its quiet windows; one run. Collections copied the cached blocks for 40 to 56 ms | Missed |
| The time until the ISR is within 20% for 1 and 20 times the remote data | From the registration until the controller logged all ISRs: 2.7 s with about as much remote as local, and 1.9 s with 20 times as much; one run each, which copied 235 and 92 MB | No growth is visible, but these runs cannot resolve 20%. The share of the disk's limit was not measured |
| A bucket that is stopped for five minutes | p99 34 ms and a longest stall of 349 ms over the run. Its replay did not wait for the bucket | Met for live traffic. Only `TieredStorageFaultTest` shows that remote reads wait and uploads catch up |
| Seven years of objects | The root's entries take 2,708 bytes for one day and 6,964 for seven years, in a cache of fixed size. The metadata has one pointer in both | A broker's heap and start-up time were not measured |

The cached blocks of a replay are not pooled, because responses refer to them and release nothing.

## Consumers that starved each other

In seed 710001792, 20 consumers of 16 partitions made almost no progress in 30 s without faults. A Fetch takes a block only if its lookup completes at once, which needed the root
and every page on the path in the cache together. Other lookups evicted them while the block loaded, so the block was cached and never taken. The production cache holds about 700
full roots, so a large replay could do the same. `BlockLocations` now finds a cached block without the index. A larger cache would only have moved the limit.

## Not built

| Part | Reason |
|---|---|
| A restore of the cluster from the bucket alone | Groups must not read "no offset" before their offsets are imported, so it needs a persistent state of the restore, besides exports of the metadata and of every coordinator |
| A command that gives up the uploaded records of a leader that lacks them | It takes the loss of the bucket and of every current replica. A pointer without a root would need its own marker, and a rule for a bucket that returns |

[Copies of a cluster on one bucket](shared-bucket.md) have an entry of their own.
