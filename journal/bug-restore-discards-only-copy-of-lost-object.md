# A restore discarded the only copy of an object that the bucket had lost

**Found by** an independent tester (a model): `restore-discards-only-copy-of-lost-object`.

**Symptom.** With one lost data object and one upload after the backup, the restored cluster returned 0 of 301 records, and was healthy.

**Cause.** `RemoteRestore` replaced the log by the uploaded state without reading any object.

**Fix.** `LeaderPreparation` first compares every retained local record with its object. If one is lost, the leader waits, and a forced installation quarantines the log.

**Test.** `RestoredHistoryTest.logIsNotReplacedByUploadsThatHaveLostItsRecords`.

**Cost.** The partition serves nothing while it reads those objects, and keeping the log gives up the later uploads. Appending them to the log instead would keep both. That was not built: it needs the uploads' epochs and stamps in
the append path, and disk space for all of them.
