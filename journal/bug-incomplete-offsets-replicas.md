# A forced election still chose an incomplete offsets log

**Found by** a model, by reading [the earlier fix](bug-rebuilding-offsets-replica.md). 0.3.2 has it.

**Symptom.** `force-election` without `--broker` elected a replica of `__consumer_offsets` that lacked whole groups, while an intact one was down.

- A: two live replicas were incomplete, or one was incomplete and the other empty.
- B: a stale follower had a damaged batch that the other replicas had compacted away, and its repair had advanced its log start.

**Cause.** A: the refusal required exactly one report. B: only a snapshot marked a log as incomplete.

**Fix.** A: without a complete log that has records, the election is refused until every replica has reported. B: on a follower,
that repair sets the high watermark to the new log start in the same WAL entry, which is the existing mark. Earlier releases read
the entry, and keep the higher value.

An independent tester (a model) then lost every commit when all live replicas were empty. An offsets log that is empty after a loss of data now counts as
incomplete too (`RecoveryElectionTest.forcedElectionOfEmptiedOffsetsLogNeedsANamedBroker`). The first fix of B exempted ISR members, and the same tester lost 52 of 101
commits through a follower whose metadata was stale (`RebuildingOffsetsLogTest.followerWithStaleMetadataMarksItsLogAfterDeletingADamagedPrefix`). Marking every follower then let a
forced election prefer a stale replica to a true ISR member, as another tester showed. The controller now ignores the mark of a credible member
(`RecoveryElectionTest.forcedElectionElectsCredibleLogDespiteIncompleteFlag`).

**Rejected** for B. Emptying the log deletes intact commits. A mark in memory does not survive a restart.

**Test.** A: `RecoveryElectionTest.forcedElectionWaitsForCompleteLog`; that class also tests which incomplete logs a recovery election skips.
B: `RebuildingOffsetsLogTest.followerThatDeletedItsDamagedPrefixIsNotElectedUnlessNamed`.

**Cost.** If the intact replica never returns, the operator has to name a broker.
