# An unmounted shard counted as replaced (L22)

**Found by** an independent tester (a model), by reading the manual.

**Symptom.** A known shard whose directory was empty or absent was created again. Elections that waited for its replicas went on without the records that only it had.

**Cause.** `ShardDirectories` took a usable entry of `data.directory` for the operator's consent, but an unmounted disk leaves one too.

**Fix.** Such a shard stays offline until the file `shard-K.replaced` exists in an entry. The marker is for one shard and one start, so one disk can be replaced while another is absent.
`shard-count` is written after the directories, so that a crash during the first start leaves no known shard without one.

**Test.** `ShardDirectoriesTest.shardsOfAnAbsentOrEmptyEntryStayOfflineUntilDeclaredReplaced` and `shardOnAnEmptyMountPointStaysOfflineUntilItsDiskReturns`. The simulator does not run this class.

**Cost.** Replacing a further disk takes one more command.

**Attempts and remainder.** Creating `shard-K` as the consent was rejected, since that can be a mount point. A broker whose first directory is empty has no record of anything, and still registers as emptied.
Its report is not credible, so it ends an election's wait only beside a credible member, and loses records only if that member's disk dropped synced writes unnoticed.
