# A restore changed the end of the backup, and consumers were told too late (partly open)

**Found by** two independent testers, models: `restore-aborts-records-that-consumer-has-read`, `billing-charges-twice-after-restore-aborts-transaction` and `restore-revives-uncommitted-tail`.

**Symptom.** A transaction was open in the backup and committed later. The restore aborted it, the producer repeated it, and the billing example charged it twice.
In another run the restore kept an uncommitted tail that the live cluster had replaced, and a consumer skipped its records.

**Cause.** The reported divergence was the backup's log end, as if both histories had decided everything below it alike.

**Fix.** The first leader after a restore reports its stable offset and its oldest open transaction, and the gap keeps them. A consumer whose epoch is above all of the backup's diverges at the stable offset.

| Option | Result |
|---|---|
| Always the saved stable offset | The saved high watermark lags, so an idle partition's answer was 4 instead of 5, or 0 instead of 3. If all replicas end alike, only open transactions count |
| Also for epochs of the backup | Built and undone. All the testers' scripts passed, but 4 of 186 seeds rewound a `read_uncommitted` consumer after a recovery that had restored nothing |

**Tests.** `RestoredTailTest`.

**Cost.** Two offsets for each restore gap, in feature version 5. A consumer can read some records again that had not changed.

**Open.** A consumer that stores the offset after its last record, and has read no record from after the backup (`consumerBeforeMarkerDivergesAtTransactionThatTheRestoreAborts`, expected to fail). Partition 0 of the first script shows it.
OffsetForLeaderEpoch has no isolation level, and a recovery cannot tell a restore from a restart, so its request equals that of those healthy consumers. The same holds after snapshots of running brokers, until the next epoch.

A later tester confirmed that with `BillingConsumer`, for snapshots of running brokers and for replicas that are restored under running controllers and forced to lead (`billing-charges-twice-after-other-restores`).
Its suggestion, to judge by the position, does not work for OffsetForLeaderEpoch, which carries none.

That tester also had consumers repeat up to 11 records after a backup under load (`restore-rewinds-settled-consumer`), because any difference between the replicas' ends selected the saved high watermark.
The answer is now at least the shortest replica's end. The records above it are still repeated if the abandoned history kept them, which no node knows.
