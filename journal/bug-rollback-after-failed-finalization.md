# A rollback after a failed finalization left no active controller

**Found by** an independent tester (a model); row F26.

**Symptom.** The earlier release started, committed an entry that it could not decode, and hung.

**Cause.** The log file got its new version only when that entry was applied.

**Fix.** It gets it with the append, so the earlier release refuses to start. The command's error says not to roll back after a timeout.

**Test.** `FeatureUpgradeTest.marksLogFileBeforeTheFinalizationCommits`.

**Cost.** A controller that stored an uncommitted finalization can roll back only on an empty directory.
