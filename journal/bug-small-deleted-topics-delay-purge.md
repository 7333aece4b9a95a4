# Small deleted topics delayed the purge of a large one

**Found by** an independent tester, a model, on 0.4.0: `capacity/writes-refused-before-deleted-topics-are-purged`.

**Symptom.** With 1,000 empty deleted topics, writes were refused for 19 s while a deleted topic of 1.2 GB was kept.

**Cause.** The controller knew no sizes, and purged 1, 2, 4, ... topics in rounds of 3 s.

**Fix.** A broker that is low on space sums its hidden logs in deletion order, and reports the deletion index at which they cover its shortage (`HiddenDataReport`, protocol version 5).
Older topics do not count against a round. A repeated or late report purges nothing more, since it names an index and not a count.

**Options.** A size for each topic would make heartbeats grow with the topics. Purging everything on a full disk gives up undeletions that one topic would have saved.

**Limits.** Hidden records, shortages of inodes and topics that were deleted in one log entry still use the doubling. A round writes at most 5,000 records.

**Test.** `DiskStallsTest.emptyDeletedTopicsDoNotProlongFullDisk`.

## Regression

An independent tester, a model, slowed the removal of files (`purge-takes-all-topics-while-files-are-removed`). The purged log had left the store's list, but the shortage remained, so all 20 other topics counted as too small and were purged.
The shortage now excludes deleted logs until a space check follows their cleanup. Meanwhile only the doubling continues, which is the exit if a cleanup never ends. A restart forgets those sizes.

**Test.** `DiskStallsTest.slowRemovalOfPurgedTopicDoesNotPurgeAllSmallerOnes`.
