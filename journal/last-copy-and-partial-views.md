# The last copy and partial views: audits and verdicts

The audits are by reading.

## What deletes a log or a segment

The [table of deletions](../docs/internals/deletion.md) was compared with the callers of `deleteLog`, `truncate`, `installSnapshot` and `advanceLogStart` in `replication`, and with the repair and recovery of `storage`.

| Deletion | Does it assume another intact copy? |
|---|---|
| A log that has left its shard or broker | It did: [fixed](bug-move-deletes-only-intact-copy.md) |
| A purged topic, expiry, DeleteRecords | No. The records are meant to go |
| A follower's log, for a snapshot | No. It ends below the leader's log start |
| A diverging suffix | No. It is uncommitted, or goes to quarantine |
| A damaged suffix or WAL | No. It goes to quarantine |
| A segment that a repair replaces | No. The replacement is verified, and checkpointed first |
| A log start that a repair advances | No. No live replica has the batch, and one has deleted it |
| A compacted log behind another's horizon | It is emptied before the leader's copy is read, but no repair could use it: its batches can revive deleted keys. Only a restored, returning or partly copied log is behind |
| The start of an offsets log | It relies on the copy that this replica has just synced |
| A local copy of uploaded records | It belongs to the audit of the bucket |

## Commands

| Command or request | Unseen part | Result |
|---|---|---|
| `topic alter`, `cluster defaults` | bucket, leader, hidden topic | [Fixed](bug-preview-misses-dropped-records.md) |
| `quarantine list`, `restore` | shard, replica, bucket | [Fixed](bug-quarantine-ignores-offline-shards.md) |
| DeleteRecords, DescribeProducers, tiered ListOffsets | successor | [Fixed](bug-deposed-leader-admin-answers.md) |
| DescribeLogDirs | shard | Fixed: it was omitted, and is now a directory with an error |
| `reassignment` status | all members | Fixed: it showed 0 bytes to copy, and now names the brokers that it waits for |
| `group protections` | controller | Fixed: it listed stale metadata, and now fails |
| `cluster verify`, `health`, `top`, `partition describe`, `force-election`, `topic describe`, `undelete-records`, `purge-records`, `broker await-safe-stop`, `group protect` | | Each already fails, or shows the part as unknown |

## `getLogStartOffset` outside `storage` and `tiering`

| Users | Meaning | Verdict |
|---|---|---|
| `Follower`, `Subscription`, `ComparisonQueue`, `LineageTruncation`, `DivergenceLookup`, `ReadLeases`, `FollowerReads`, `FetchCursor`, `RangeChecksummer` | What the local log holds | Right |
| Compaction, the offsets log | Topics without a bucket | Right |
| `RetentionTask`, `OffsetLookupHandler` | The boundary at which the bucket is asked | Right |
| `Leader`, `ReplicaSet` | Whether a deletion is still to be applied locally | Right |
| `StoreQueries`, through `ReplicaState` | The local start | Right for `cluster verify`, `partition describe` and `group protect`; the quarantine took it for the visible start |
| `SettingsPreview`, through `findRetentionOffset` | It took the local start for the first record | Fixed |

## Verdicts

| Row | Verdict |
|---|---|
| L22 | [Fixed](bug-empty-shard-directory.md). The marker is an operator's explicit choice |
| L24 | [Fixed](bug-retention-bytes-after-repair.md) |
| W1, W3 | [Fixed](bug-stale-reads-within-confirmation.md) |
| W4 | No fix exists, and none is needed. That Fetch began before the deletion or election succeeded, and returns records that were committed before it, so it is ordered first. A client cannot tell it from a response that the network delayed |
| W6 | [Fixed](bug-release-despite-other-group.md) |
| W7 | [Fixed](bug-misspelled-default-reset.md) |
