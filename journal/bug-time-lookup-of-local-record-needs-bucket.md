# A lookup by time of a local record needed the bucket

- **Found:** An independent tester, a model: `tiering/time-lookup-of-local-record-fails-without-bucket`.
- **How it showed:** During an outage, a new leader answered `OFFSET_NOT_AVAILABLE` for the time of a record that was both local and uploaded.
- **Cause:** The pointer had only the largest timestamp of all uploaded records, so only the index could exclude the dropped ones.
- **Fix:** From feature version 5 on, the pointer of a partition that drops records has up to six timestamp bounds: at the local start as of the commit, and 1, 2, 4, 8 and 16 objects later. They take up to 100 bytes.
- **Test:** `BucketReadTest.timeLookupOfLocalRecordNeedsNoBucket` and `timeLookupsDuringOutageGiveExactResultOrRetriableError`.
- **Options and remainder:** One exact value needs a commit for each drop, or a field in checkpoints, snapshots and the replication protocol. The bounds are exact for two drops after an upload. After more, the oldest local objects need the bucket until the next upload, and after more than 16 all uploaded ones do; so do those of a pointer from before the finalization or the local retention, or that was restored from the bucket.

## Open: a local retention that is added to an idle partition

An independent tester, a model, showed the remainder with `time-lookup-of-newest-record-needs-bucket`: until the next upload, even the newest record needs the bucket. The lookup fails with a retriable error, and gives no wrong answer. `BucketReadTest.timeLookupOfNewestRecordNeedsNoBucketAfterLocalRetentionIsAdded` is expected to fail.

Two options were considered, and neither was built. Bounds in every pointer would be computed at a local start of 0, and cover only the first 16 objects. A commit without an upload after each drop would cover all cases, but adds controller writes to every partition that drops records, and needs a test of its own against concurrent uploads.
