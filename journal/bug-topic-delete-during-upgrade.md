# `topic delete` promised an undeletion that an earlier controller does not offer

**Found by** an independent tester, a model, on 0.4.0 (`topic-delete-promises-undelete-during-upgrade`).

**How it showed.** With the new command and a controller of 0.3.3, the deletion was final, and the command printed that `topic undelete` restores it.

**Cause.** Only a controller from 0.4.0 refuses deletions below feature version 4, and the command did not check.

**Fix.** The command reads the feature version first, and deletes nothing below 4. It takes it from ApiVersions, as the epoch of the finalized features. The operator request for it was the first choice,
but needs a permission on the cluster, which a user who may only delete a topic lacks.

**Cost.** One more request. A Kafka client can still delete a topic for good while the old controller is active, as it could before the upgrade began.

**Test.** `RollingUpgradeTest.rollsBackBeforeFinalization`, with the real releases.
