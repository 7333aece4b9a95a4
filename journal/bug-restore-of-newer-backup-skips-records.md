# A consumer skips records after the restore of a newer backup (partly open)

**Found by** an independent tester, a model: `divergence-too-late-after-restore-of-newer-backup`.

**Symptom.** Backups held 100 and 200 records. A consumer stored a position after a restore of the older one. After a restore of the newer one, it was told that it had diverged at offset 200 instead of 100.

**Cause.** For an epoch above the leader's, [an earlier fix](bug-restore-moves-offsets-back.md) assumed that all histories share the records before the first restore gap. That holds only for one backup.
For a lower epoch without a lineage, `DivergenceLookup` answers with the end of the last epoch below it.

**Fix.** A higher epoch diverges at the log start again. `positionAfterGapsOfAbandonedHistoryIsRefusedInsteadOfReset` asserted the reverted answer, and now expects offset 0.

**Tests.** `RestoredHistoryTest.higherEpochSkipsNoRecordOfNewerBackup`. `lowerEpochSkipsNoRecordOfNewerBackup` is expected to fail.

**Cost.** A consumer with a higher epoch reads the log again, also if both restores used one backup.

**Open.** A lower epoch, from an earlier restore or a forced election. The leader could answer with the log start for an unknown epoch of a restore gap's generation. That was not built:
it would replace the exact answer after a repeated restore of one backup, and misses the forced election, whose epoch is of the backup's generation.
