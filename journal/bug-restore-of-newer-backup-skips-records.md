# A consumer skips records after the restore of a newer backup

**Found by** an independent tester, a model: `divergence-too-late-after-restore-of-newer-backup`.

**Symptom.** Backups held 100 and 200 records. A consumer stored a position after a restore of the older one. After a restore of the newer one, it was told that it had diverged at offset 200 instead of 100.

**Cause.** For an epoch above the leader's, [an earlier fix](bug-restore-moves-offsets-back.md) assumed that all histories share the records before the first restore gap. That holds only for one backup.
For a lower epoch without a lineage, `DivergenceLookup` answers with the end of the last epoch below it.

**Fix.** A history that can lack records of the backup has passed a forced election or a restore. The leader now recognizes both in the position, and then gives no exact answer.

- With an epoch, the consumer diverges at the log start. OffsetForLeaderEpoch carries no offset, so the epoch itself must show the event. A restore jumps by the clock, and a forced election now raises the epoch by 1,024.
- Without one, a Fetch far inside a gap gets `POLICY_VIOLATION`, as one far above the log end did. So the order of two restores' gaps no longer matters, nor does the wrap of their size after 55 hours.

| Option | Result |
|---|---|
| The log start for every unknown epoch | Each ordinary restore would make all consumers read the log again |
| The position as the only evidence, as the tester proposed | Java and librdkafka validate before any Fetch, and then seek |
| A jump only if the forced leader starts below the last epoch's start | Misses a forced election that directly follows the backup |
| A hash of the backup's end in the gap's size | Would keep the exact answer for a repeated restore of one backup, but only for consumers without an epoch that have read under a million records. Not built |

**Tests.** `RestoredHistoryTest`: `consumerSkipsNoRecordOfNewerBackup`, `consumerWithSkippedEpochSkipsNoRecordOfNewerBackup` and `positionOfEarlierRestoreIsRefused`.
`consumerThatReadOnAfterBackupIsToldItsEnd` and `positionShortlyBeforeTheEndOfRestoreGapIsServed` show what stays exact.

**Cost.** After a repeated restore of one backup, or a restore after a harmless recovery or over 1,023 elections, a consumer that ran in between reads the log again or needs a seek. A generation has epochs for at least 8,192 forced elections of a partition.

**No fix exists** for two restores whose epochs are under 1,024 apart, or whose gaps end under 10^10 apart, if a backup of the lower one is then restored. The position equals that of a consumer that read on after this backup. Lower thresholds would hit ordinary restores.

**The cost shows in an earlier reproduction.** `operator/divergence-missed-after-second-restore` requires the exact offset after two restores of one backup. It now gets offset 0 instead of 100, and fails. The consumer repeats records, and skips none.
