# Leads, weakened checks and limits of replication

Independent testers (models) left these leads on 0.2.0. A model checked each on 0.3.1. "Read" means that nothing new was run; a test
named in such a row already existed.

## Leads

| Lead | Result | Method |
|---|---|---|
| Gap batches count for `retention.bytes` | Fixed earlier | Ran `RetentionHazardsTest.sizeLimitIgnoresGapBatches` |
| A follower with pruned epochs applies the log start before its snapshot, and skips quarantine | Showed on 0.3.3; [fixed](bug-log-start-before-quarantine.md) | `PrunedEpochScenarioTest.diskOlderThanTheHistoryIsRebuilt` |
| Quarantining a tail on a full disk blocks that replica's deletion | True if the tail exceeds the free bytes, the reserve included: `QuarantineWriter` retries until space is freed, and its partial file holds that space. Unchanged, since the tail can be the only copy | Read |
| A host whose clock is behind stamps too early | Showed; [fixed](bug-shared-host-clock.md) | Real processes, and `SharedHostRetentionTest` |
| Old readings stamp too early after a suspension | Showed; [fixed](bug-shared-host-clock.md) | `SharedHostRetentionTest` |
| `needsOlderBatches` ends the search at the cache's border | Gone: only a stored sequence 0 ends it, not a timestamp or a count | Read; `RetryEvidenceTest.failsRenumberedRecordsThatPrecedeOlderTimestamps` |
| DeleteRecords or `retention.bytes` let a renumbered retry pass | Gone: `addDeletedRecords` compares no counts, whatever deleted the batch | Read; `failsRenumberedRestOfDeletedBatchUntilTimestampsAdvance` |
| `[x, x, y]` retried as `[x, y, z]` | Gone: any shared record is a conflict | Read; `failsRenumberedRecordAtAnyIndex` |
| A stored batch is acknowledged at offset -1 | Only if no timestamp was kept, which excludes librdkafka | Read; `failsStoredRecordsWithoutConsecutiveOffsets` |
| A first retention limit during a network cut quarantines the follower's log | Gone: the follower refreshes its metadata for any unexplained snapshot | Read; ran the DeleteRecords variant in `PartialFailureTest` |
| A truncated WAL file is adopted, or a missing one is created | [Fixed earlier](bug-wal-file-recreated-with-holes.md) | Read; `ExtentAdoptionTest` |
| A replica of the offsets log is forced just after its snapshot | Showed; [fixed](bug-rebuilding-offsets-replica.md) | Real processes, and `RebuildingOffsetsLogTest` |
| A range whose segment and index are lost everywhere refuses producers | Still so, with a retriable error, until the range is deleted. Any other answer could duplicate | Read |
| Two producer snapshots are lost, and the third replica is dead | Known producers wait until it returns or is unassigned, since it may hold the state | Read |
| Delayed DeleteGroups, OffsetDelete, ACL, user and forced-election requests | `ChangeOrder` covers the last three; the README lists what remains | Read; [delayed requests](bug-delayed-admin-request.md) |
| `mustDiscardSuffix` takes any lagging replica as a witness after a forced election | Only for the forced leader itself, and nothing is then elected without an operator | `DamageTest.forcedLeaderThatDiscardsDeletedRecordsIsReplacedOnlyByAnOperator` |
| An unassigned replica with a pruned lineage | Showed; [fixed](bug-unassigned-tail-without-lineage.md) | `PrunedEpochScenarioTest` |
| A forced leader quarantines its whole log | Only if it leaves the lineage below its own history, so that it holds no record of the lineage | Read |
| Forced elections at both feature versions | See W7 | Read |
| DescribeConfigs repeats resources | Gone: `mergeResources` | Read |
| Colliding keys in other APIs, response bounds on the heap, evicted Produce requests, the order of disk reads | Refusals and stalls; see [key collisions](bug-key-collisions.md), [long names](bug-long-topic-name.md), [the livelock](bug-large-fetch-livelock.md) and [starvation](bug-cached-partition-starved.md) | Not checked again |
| A consumer below 280 KB/s exceeds the transfer timeout; disk reads hold more than they reserve; one GetLineage per Fetch | Still so. None loses data or answers wrongly | Read |
| A follower above 250 ms never joins | Showed; [fixed](bug-slow-follower-never-joins.md) | Real processes, and `SlowLinkTest` |
| ISRs shrink on a link of 40 Mbit/s | Showed; [fixed](bug-saturated-link-shrinks-isr.md) | Real processes, and `SlowLinkTest` |
| Seed 120058871 of the unreleased work | It exists only on that build. A related stall showed, and is [fixed](bug-waiting-large-batches-hold-credit.md) | Not run |
| A lagging leader serves a deleted topic to a Fetch without an epoch | Possible for the 800 ms of its last confirmation | Read |

## Weakened tests

| ID | Check | Now |
|---|---|---|
| T5 | An inexact divergence passed after a recovery | Restored: every divergence must be exact |
| T5 | `checkNoRecordIsMissed` was deleted | Restored. It was not subsumed: the check of each Fetch misses a record that becomes known later |
| T6 | An operator deleted damaged, expired batches | Removed, at every feature version |
| T6 | An operator emptied a disk that its node refused after a bit flip | Removed: that refusal fails the seed |
| T6 | An operator repeats `cluster recover` | **Kept.** It acts only if the image lacks the recovered generation and the controllers ask for a recovery, or if a broker that was absent refuses it. The command writes one disk, so no product survives that disk's loss without a second run. Acknowledged records, users and producer IDs are still checked |
| T6 | An operator names `--lost-brokers` | **Kept.** It acts only after a forced election, and names only a broker whose disk has really lost synced data. The controllers cannot prove that their log is current without that broker, so they must wait |
| T7 | A full disk was freed early if its reassignment had completed | Restored. The leader now [hands over](bug-leader-that-cannot-commit.md) in that state |
| T8 | P5 excluded group committers | Restored |
| T8 | P5 runs on a healthy cluster, in a quarter of the seeds | **Kept.** The promise is for one failed broker with a quorum and two healthy replicas. The fraction is drawn independently of the outcome, so it only sets the sample size |
| T8 | The client times out after 2 s, and avoids the broker that just failed | **Kept.** For a silent machine the 5 s are promised only with the timeouts of `config/clients`. The limit itself is unchanged |

## Limits

The [verdicts](known-limits.md) are in one table.
