# Merging the feature branch

## Problem

Transactions, compaction, quotas, topic settings and listeners existed as one commit (`a6cf841b`) on 0.2.0, without history. Main had
since gained the fixes of 0.3.0 to 0.3.3. The branch extended feature version 2, and main had used some of the same positions for version 3.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Port each feature | Not tried. By a keyword search, 71 of the 207 changed files serve several features | The ports would meet in `Leader`, `Session`, `LogFlush` and `LogRepair`, and need the same fixes |
| One merge | 200 conflicted files, 411 hunks | Chosen |

The merge (`152311e9`) began as a model's trial merge, and was treated as an unreviewed contribution. Its CI run had 7 failures in 3,339
tests, and it came with twelve known conflicts between the branch's features and main's safety rules. Each module's resolutions were then read with
`git show --remerge-diff` by a model that had made none of them. The bugs have their own files here.

## Dropped parts

`experiments/unreleased-features` keeps them.

| Part | Gain | Why |
|---|---|---|
| Epoch archives | 19 MB of heap after a year | Nine seeds left partitions unavailable |
| Restoring segments after a lost manifest | No faster than a rebuild | One seed deleted records early |
| References in the index | One read less for a large batch | Indexes of earlier releases lack them, so every old large batch would read as damaged |
| Provisional clusters, `PendingChange` | | Main has other rules for both |

## Formats

Every new tag and component of the branch merged cleanly as version 2, which would have broken rollbacks without any conflict. All are now version 4.
`WireFormatTest` compares the derived formats of versions 1 to 3 with listings that were printed from the jars of 0.3.3.

## Tests that the merge changed

A model that made none of the changes read every hunk that removes a line from a test, a checker or a workload (1,676 lines of diff).

| Change | Verdict |
|---|---|
| `ConflictCheck.needsCompactedRecords` excused refused retries, and `CompactionTest` expected one | Weaker |
| `dependsOnCoordinator` exempted transactional clients from the 5 s limit | Weaker |
| `checkNoRecordIsMissed` ignored everything below the compaction point | Weaker |
| `CommittedLog.checkTruncation` allowed any truncation of a log that ends below the horizon | Weaker; the trial merge's notes omitted it |
| `RemovedRecords` required no quarantine below the compaction point | The same |
| The history recorder's classic group committed automatically, every 5 s instead of 200 ms, and any polled position counted as a possible commit | Weaker. That group commits explicitly again, and a third group commits automatically |
| `LargeStoreTest` expected three reads for a large batch instead of four | Belongs to the dropped index references |
| Tests that transactions, compaction, `min.insync.replicas=1` and two replicas are refused | Their premise is gone; each now tests a value that is still invalid |
| A quarter of the later seeds start at version 2 or 3 instead of 2 | As strict; `CampaignTest` requires each upgrade path |
| `ClusterFixture` reports no crashed node for a skipped test | As strict for every test that runs |
| All others | Moved code and new arguments |

## Review of the controller's modules

A model that made none of the resolutions read those of `controller`, `metadata`, `raft`, `broker` and `launcher` (607 lines of diff). It found no lost fix.

| Resolution | Verdict |
|---|---|
| `TopicOperations` lost the branch's `checkReplicaCounts` | Main's `checkLimits` covers both callers, after the assignments are extended |
| Provisional clusters were removed from `DescentGuard` and the allocation of producer IDs | `cluster init` now prevents that second cluster |
| `ChangeOrder` gained cluster-wide settings, quotas and protections | Needed: otherwise a delayed request could undo them |
| `MetadataImage` keeps both main's `firstEpoch` and the branch's shared defaults, also in `applyDefaults` | Correct |
| `DeleteRecords` and `ControllerError` have main's additions first | Correct; version 3 keeps its format |
| `checkFeatureVersion4` refuses three settings that the branch allowed at version 2 | 0.3.3 accepted no other value for them, so no existing topic is affected |
| `LineageReporter` lost its check for an empty history | An empty history starts at 0, so the result is the same |

## Second review of storage and replication

The first review had not read `LogFlush`, the WAL, the manifest or `storage/transaction`, and only parts of `replication`. A model that made none of the
resolutions read all of those in `replication`, `wal`, `LogFlush`, `CheckpointJob`, `LogState`, `LogRewriter`, `LogImage` and `SegmentAppender`. It also read the current
`storage/transaction`, the manifest's writer and state, and the paths of repair, truncation and replay. It did not read `storage/producer` except `BatchMatcher`, or the segment readers.

| Finding | Test |
|---|---|
| **Lost batches.** Main let a flush replace an unwritable segment, and the branch shared one write among logs. The merge repeated the logs singly after a media error, but a later log's flush caught that error first. The checkpoint then named chunks that were never written, and released their WAL. A failed shared write now fails every later call | `BatchedFlushTest.unwritableSegmentLosesNoChunkOfAnyLog` |
| Replay trusted a prefix copy that the manifest lacked; a WAL salvage misjudged compacted batches; compaction hid an earlier sequence gap | [Retries of compacted batches](compacted-retries.md) |

No resolution in `replication` lost a fix of either parent: what it removed belongs to the dropped parts, or main had another rule for it. No fault was found in how
the transaction table follows truncations, repairs and snapshots.

## Documentation

A three-way merge of the 17 pages left 35 conflicts. The clean hunks were the larger risk: they described all four dropped parts as present.
