# A damaged replica on a full disk never freed space

**Found by** an independent tester (a model), as a consequence of the fix that keeps such a replica out of the ISR.

**Symptom.** Retention had deleted the records on the leader. The replica stayed full and out of sync.

**Cause.** Its repair waits for space, it fetches only after the repair, and only a fetch brought the log start.

**Fix.** While it waits on a full disk, it asks the leader every 5 s which of its batches are deleted.

**Test.** `RestoredBackupTest.damagedReplicaWithAFullDiskLearnsOfADeletion`.

**Cost.** One repair read at the leader for each such request.

**Attempts and remainder.** The segment with the replica's own high watermark stays, so a log of one segment frees nothing. The test's log is
such a one, and it checks the log start; the freed space was seen on real processes.
