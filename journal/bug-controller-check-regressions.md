# The controller's new checks had side effects

**Found by** an independent tester (a model).

**Symptom.** With brokers of 0.1.0, deletions hung and restarted controllers waited for all brokers. A Java client was told that new topics exist.
One lossy broker caused 16 resignations in 40 s.

**Cause.** Those brokers send no metadata report. A large request evicted remembered changes, was refused in part, and was repeated whole.
Resignations had no backoff.

**Fix.** Their heartbeats serve as reports, and their connections as confirmations. Evictions do not count against a checked request. A successor
ignores one missing broker for a minute.

**Test.** `FeatureUpgradeTest.deletesTopicAndRestartsWithBrokersOfTheFirstRelease`,
`DelayedAdminRequestTest.checkedRequestIsExecutedWholeAlthoughItEvictsForeignChanges`, `FailureDetectionTest`.

**Cost.** None beyond that minute.

**Remainder.** Two cases are indistinguishable from ones that lose records, and are expected to fail:
`RecoveryElectionTest.threeOfFiveReplicasElectLeaderAfterTotalOutage` (D30) and
`ChangeOrderTest.acceptsRecordDeletionFromClientThatRecreatedTheTopicOverAnotherConnection` (D10).
