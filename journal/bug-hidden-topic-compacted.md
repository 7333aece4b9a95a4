# A hidden topic was compacted

**Found by** an independent tester, a model, on 0.4.0 (`cluster-defaults-compact-deleted-topic-without-asking`).

**How it showed.** `cluster defaults --config cleanup.policy=compact` asked no question, since only a deleted topic had records. `topic undelete` then returned 1 of 100.

**Cause.** Leaders paused retention for a hidden topic, but not compaction, and the preview of a change skipped hidden topics.

**Fix.** `LeaderCompaction` advances neither the point nor the horizon while the topic is hidden. A pass that was decided before the deletion completes. The preview counts hidden topics.

**Cost.** A hidden compacted topic keeps its superseded records until its purge.

**Test.** `CompactionScenarioTest.keepsRecordsWhileTopicIsHidden`.

## The other users of "hidden" and "deleted"

| Caller | Finding |
|---|---|
| `ReplicaSet`, `ObservedLineages`, `TopicPurger`, `TopicDeletions`, `TopicOperations` | They use `MetadataImage.isTopicDeleted`, which is true only after the purge |
| `CoordinatorPartition.start`, `RestorableOffsets` | Offsets are moved to the hidden ones before any are dropped |
| `UnrecordedDeletions` | It discards names with a recorded deletion, which every hidden topic has |
| `AssignmentAcknowledgements`, `SuccessorOffsets`, `OffsetFetchApi` | [Two owners](bug-two-owners-after-undeletion.md), [invented offsets](bug-undeletion-invents-offsets.md), [omitted offsets](bug-offsets-of-hidden-topic-omitted.md) |
| `MarkerSender` | It waits for a hidden partition, which is safe. The wait blocks the transactional ID; that stall is open |
| `HiddenDataRelease` | Records that were deleted before their topic are purged at their own time |
