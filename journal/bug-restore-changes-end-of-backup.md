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

**Cost.** Two offsets and [an epoch](bug-pruned-epoch-taken-for-abandoned.md) for each restore gap, in feature version 5. A consumer can read some records again that had not changed.

**Open.** A consumer that stores the offset after its last record, and has read no record from after the backup (`consumerBeforeMarkerDivergesAtTransactionThatTheRestoreAborts`, expected to fail). Partition 0 of the first script shows it.
OffsetForLeaderEpoch has no isolation level, and a recovery cannot tell a restore from a restart, so its request equals that of those healthy consumers. The same holds after snapshots of running brokers, until the next epoch.

A later tester confirmed that with `BillingConsumer`, for snapshots of running brokers and for replicas that are restored under running controllers and forced to lead (`billing-charges-twice-after-other-restores`).
Its suggestion, to judge by the position, does not work for OffsetForLeaderEpoch, which carries none.

That tester also had consumers repeat up to 11 records after a backup under load (`restore-rewinds-settled-consumer`), because any difference between the replicas' ends selected the saved high watermark.
The answer is now at least the shortest replica's end. The records above it are still repeated if the abandoned history kept them, which no node knows.

## A second attempt at the open cases

An answer to OffsetForLeaderEpoch depends only on the epoch and on the cluster's disks. Each case has a twin with the same epoch and disks, in which the present answer is exact. `RestoredTailTest` has an expected failure for each.

| Case | Twin |
|---|---|
| The consumer stopped before the marker | A `read_uncommitted` consumer after a power loss and a recovery, or any consumer that has read those offsets after the restore |
| The backup is of running brokers, so the marker has the record's epoch | The same |
| The brokers are restored under running controllers | A `read_uncommitted` consumer after any forced election that cuts a transaction |
| Both histories have kept an uncommitted tail, and the consumer is told too early | The abandoned history elected the shortest replica, so a later answer would skip records |

| Option | Result |
|---|---|
| Forced elections record the oldest open transaction too | Built and undone. It fixes the third case, and 400 transaction seeds passed. But it rewinds the twin after ordinary forced elections, which are promised the exact offset, and it misses consumers with the forced leader's last epoch |
| Learn the isolation level from the connection's earlier requests | Not built. After every recovery, `read_committed` consumers pass those offsets with the old epoch while the balancer moves leaders, and would be rewound |
| Also serve those records under the restore's epoch, so that only positions from before it have the old one | Not built. It rewrites batch headers in local, follower and bucket reads, and needs a second validation, since the first precedes any Fetch |
| Abort open transactions whenever all replicas restart, so that both histories agree | Not built. Producers that survive a power loss today would be fenced, and snapshots restart nothing |
| The restore discards the uncommitted tail, so that the early answer is exact | Not built. The saved high watermark lags, so acknowledged records would be lost |
