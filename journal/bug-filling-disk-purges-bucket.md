# A filling disk purged deleted records that only the bucket held

**Found by** an independent tester (a model): `filling-disk-purges-records-that-only-bucket-holds`.

**Symptom.** A broker was low on space for 15 s. The controller purged 1,000 hidden records, which freed nothing, and `undelete-records` failed.

**Cause.** `HiddenDataRelease` took an assignment for evidence that the broker holds the records.

**Fix.** While a store is low on space, heartbeats list the tiered partitions of which it holds hidden records (`HiddenDataReporter`), and only those are purged early.
The list names the holders, and not the others, so that a deletion that is newer than the list is spared.

**Test.** `TieredHiddenDataTest`.

**Cost.** A store that is low on space scans its logs once a second. A broker of 0.4.0 sends no list, and causes purges as before.

**Attempts and remainder.** Sparing every uploaded range was rejected, because a disk would then stay full until its local retention ends. A disk that holds some of the hidden records
still causes the purge of the older ones in the bucket, and of the whole of a hidden topic. Dropping the local copies instead was not built: it needs uploads and drops of hidden topics.

**The estimate was too high for shards and hidden records.** An independent tester, a model, lost 10 younger deleted topics where the oldest deletion sufficed (`purge-takes-all-topics-with-shards`): each shard compared its own logs with the whole disk's shortage, and hidden records counted as nothing.
A shard now counts its part of the shortage, and a log with hidden records counts whole. Both can only underestimate what is too small, and the purge then doubles from one topic, as in 0.4.0. Summing across shards would be exact, but needs their threads to exchange sizes for each deletion.
Tests: `DiskStallsTest.shardCountsOnlyItsPartOfShortage` and `hiddenRecordsThatEndShortageSpareYoungerDeletedTopics`.
