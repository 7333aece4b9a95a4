# Tiered storage

## Problem

At the main job's rate, 30 days are 130 TB per broker, and a rebuild takes 12 days with a replica missing. The first design had rules S1 to S17 and
a model, `experiments/tiered-storage/tiered_storage_model.py`. [The manual](../docs/tiered-storage.md) has the rules as built. This entry records where they differ.

## The local start is the log's start

| Option | Consequence |
|---|---|
| A second start field in `storage`, as designed | Changes the WAL, the manifest, snapshots, repair and every user of the log start |
| **The log's start is the local start** | No format of `storage` changes. Drops, snapshots and rebuilds are retention's code. Clients see `minLogStartOffset`, which has every expiry since feature version 4 |

The second option made "replace a broker from the local tail" free. It has three costs.

- Epoch histories are pruned by the local start. The answer for a pruned epoch was exact already, since gaps are never pruned, and the heap then does not grow with the years.
- A retry sees dropped batches as deleted ones: digests of the last five, and otherwise a failure. The design read up to 16 objects' indexes. That is not built.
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
