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

**The estimate omitted hidden records.** An independent tester, a model, lost 10 younger deleted topics where two older DeleteRecords sufficed (`purge-takes-all-topics-with-shards --records`).
A log with hidden records now counts whole, as the oldest deletion. That can only slow the purge, which then doubles from one topic, as in 0.4.0. Test: `DiskStallsTest.hiddenRecordsThatEndShortageSpareYoungerDeletedTopics`.

**Wrong guess.** The same script also failed with two shards, and we divided the shortage by the shard count. The next tester showed that the script had miscounted: each shard has its own reserve, and `FileDisk` already divides the free space. That change was undone.
