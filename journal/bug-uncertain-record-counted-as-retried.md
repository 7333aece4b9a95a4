# `--include-uncertain` counted an unrestored record as retried

**Found by** an independent tester, a model: `operator-2/include-uncertain-skips-records-as-retried`.

**Symptom.** One run restored two of a batch's three keys, and called the third `UNCERTAIN`. A run with `--include-uncertain` then called it `RETRIED`, and appended nothing.

**Cause.** The plan took every record that an earlier run had omitted for a retry. That was true until runs also omitted uncertain records. The third key was not even superseded:
`NewerKeys` counted aborted records, and took every record after the first divergence for the newest.

**Fix.** An omitted record is `RETRIED` only if the other copy is found, and otherwise `UNCERTAIN`. That replaces the special case for undeleted records. A log record has its own position, and counts unless its transaction was aborted.

**Tests.** `RestorePlanTest`: `uncertainRecordOfPartlyRestoredBatchIsRestoredWithConsent`, `onlyAbortedRecordIsNoNewerValue`, `recordBetweenTwoElectionsIsOlderThanThoseThatTheSecondRemoved`.

**Cost.** If the other copy has expired or its file is gone, `--include-uncertain` now duplicates the record, as it already did for a whole batch.
