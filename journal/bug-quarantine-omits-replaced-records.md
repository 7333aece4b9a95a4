# `quarantine list` omitted the records that uploads had replaced

**Found by** a model's reading of the restore's design.

**Symptom.** After the operator kept the uploads, the commands reported no record below the uploads' end, although the bucket had lost or deleted some and the files held them.

**Cause.** A batch counted as present if the leader's epoch history covered it. An installed state has the whole history, whatever the objects hold.

**Fix.** In a tiered topic, such batches from before a forced election are listed as replaced. Those below the earliest offset are `UNCERTAIN` for `restore`, since they can also have expired after consumers read them.
A lost object stops consumers until its records are deleted, which makes them restorable. Fetching each batch to find a loss was rejected: an outage of the bucket gives the same error.

**Test.** `ReplacedRecordsTest`.

**Cost.** `--include-uncertain` also appends replaced records that expired after the election. A batch that the earliest offset splits is only listed.

**Regression.** An independent tester, a model, got 40 records twice after an ordinary forced election (`quarantine-restore-repeats-consumed-records`): a late replica had quarantined its whole log, and those records were read and deleted.
Only records from before a restore gap are now appended. In a partition that was restored earlier, that mistake remains possible for those.

**That guess was wrong in both directions.** The next tester got no record back after the restore of a 0.4.0 backup, which has no restore gap (`quarantine-restore-omits-replaced-records`), and 40 twice after a recovery that restored nothing (`quarantine-restore-repeats-records-after-recovery`).
The leader knows when it resolves a conflict in favor of the uploads, so it now names that file `-replaced`, and only such files count. The command no longer infers it from gaps.
A batch that the earliest offset splits is now restored up to that offset (`quarantine-restore-omits-split-batch`). `ReplacedRecordsTest` has all three.
