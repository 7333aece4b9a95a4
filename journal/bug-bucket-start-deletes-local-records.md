# Another history's deletion removed local records

**Found by** independent testers (models): `tiering/restore-discards-records-that-backup-holds`, and on a cluster that was never restored, `copy-deletes-records-of-live-cluster`.

**Symptom.** A restore served 5 of the backup's 20 records. A live cluster lost the records that a copy's retention had expired.

**Cause.** The controller deletes the records below a committed pointer's start, and an adopted pointer carried the other history's start.

**Fix.** `PointerAdoption` never selects a start above the local start, and prefers an intact known pointer that starts lower. Otherwise uploads restart at the local start. Before it serves, a leader whose log has records below
the start of longer uploads waits for the operator.

**Test.** `RestoredHistoryTest.purgeAfterBackupDeletesNoRestoredRecord`, `purgeInAbandonedHistoryDoesNotApplyWhenUploadsAreEnabled` and `operatorChoosesIfBothSidesHaveUniqueRecords`.

**Cost.** The local records are uploaded again. A topic with a retention limit and no local retention usually needs the operator's choice after a restore.
