# A restored cluster used offsets again

**Found by** a review of the manual's limits (L16). H16 is its counterpart: every recovery waited for the bucket.

**Symptom.** A consumer with an external position and no epoch skipped the new records below it.

**Cause.** A recovery did not distinguish restored logs from running ones.

**Fix.** Replicas report whether their process has been in a started epoch's ISR. Unless all but one have, `RestoreGaps` adds a gap of random size, behind a barrier. The other partitions need neither the gap nor the bucket.
Uploads can hold the gap of an abandoned history, so a pending gap moves above the installed end.

**Test.** `RestoredHistoryTest.consumerWithoutEpochSkipsNoRecordOfRestoredCluster`, `recoveryUnderRunningBrokersNeedsNeitherGapNorBucket`, and `RestoreGapTransactionTest`. 13 of 24 seeds detect the mutation `S19_RESTORE_REUSES_OFFSETS`.

**Cost.** Feature version 5. A recovery after a restart of two replicas also leaves a gap, and aborts open transactions.

**A wrong guess.** Counting a process as continuous once it has appended an epoch would have excluded every follower that rejoined within one epoch, as after a rolling restart.
