# Repair took an emptied replica for evidence that a batch is uncommitted

An independent tester (a model) showed this on real processes (D25). With one batch damaged on the leader and the other ISR member
emptied, 19 intact acknowledged batches went to quarantine without a forced election.

**Cause.** `mustDiscardSuffix` counted any ISR member that lacked the batch, and after any earlier forced election any replica.

**Fix.** A replica no longer says that it lacks a batch if its log has lost data, if it has not registered, or if it has deleted
that offset. A recovered ISR is no evidence, unless all other replicas lack the batch. A forced election counts only for the
leader that it elected.

**Test.** `DamageTest.emptiedMemberIsNoEvidenceThatADamagedBatchIsUncommitted`.

**Cost.** If such a batch really is uncommitted, its partition waits for a forced election. No new message field.

**Follow-up.** Another tester (a model) showed that the controller refused that election, because the partition has a leader. It now
accepts one that names the leader, if no other ISR member is live (`DamageTest.forcedElectionsRecoverALeaderWhoseOnlyCopyIsDamaged`).
