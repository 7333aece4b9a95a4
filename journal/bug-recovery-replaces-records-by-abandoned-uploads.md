# A recovery replaced acknowledged records by abandoned uploads

**Found by** independent testers (models): `tiering/recovery-replaces-records-by-abandoned-uploads`, and later `copy-never-uploads-after-claim-bucket`. H18 has the same cause.

**Symptom.** After a restore, or on the copy that stayed, a partition never uploaded again. Its next `cluster recover` served the other history's records at acknowledged offsets.

**Cause.** A serving leader could only adopt a whole marker or fail. The first leader after a recovery adopted any marker, and replaced its log.

**Fix.** S19; see [restored-histories.md](restored-histories.md). A marker from below the log's last epoch never replaces the log, and a serving leader supersedes it.

**Test.** `RestoredHistoryTest.abandonedUploadsDoNotReplaceLaterRecords` and `uploadsResumeAfterRollbackOfAllDisks`, both also before finalization. 5 of 24 seeds detect the mutation `S19_BUCKET_REPLACES_LOG`.

**Cost.** After `cluster claim-bucket`, the other history's uploads are deleted.
