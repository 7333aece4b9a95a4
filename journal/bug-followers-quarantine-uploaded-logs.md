# Followers quarantined logs that the bucket held

**Found by** an independent tester (a model): `restore-of-tiered-topic-quarantines-follower-logs` and `returning-broker-quarantines-log-after-local-retention-is-removed`.

**Symptom.** After a restore, or after a local retention was removed, a follower copied its whole log to quarantine. If that did not fit, it stayed out of the ISR.

**Cause.** A follower accepted the pointer as the cause of the leader's local start only while the topic had a local retention.

**Fix.** A snapshot replaces a log without a quarantine if the pointer reaches its end and it has missed no forced election. The leader has then checked those objects. A flag `hadLocalRetention` would have needed a format, and missed the restore.

**Test.** `RestoredHistoryTest.restoredLogContinuesAfterUploadsThatExtendIt`, and `TieredStorageFaultTest.followerThatMissedDropsQuarantinesNothingAfterLocalRetentionIsRemoved`.

**Cost.** None was found.
