# Restored controllers acted

**Found by** an independent tester (a model); row D30.

**Symptom.** They elected a stale replica while the brokers that knew better were down. On a backup from before the upgrade they acted with
one empty broker, and producer IDs repeated.

**Cause.** A majority of brokers proves nothing about ISR changes, and an image without members was confirmed by nobody.

**Fix.** After a restart of all controllers, a partition waits while its unconfirmed replicas can have formed an ISR. An image without
members needs a majority of its brokers. A broker drops its producer IDs at a new generation.

**Test.** `RecoveryScenarioTest.restoredControllersElectNothingThatTwoSilentReplicasCouldContradict`,
`FeatureUpgradeTest.backupFromBeforeFinalizationDoesNotActWithOnlyAnEmptiedBroker`. The simulator now restores any backup.

**Cost.** After a total outage, a partition of four or more replicas waits while two are down. If a leader fails while all controllers are
down, its failover takes 2 s longer,
or, with an ISR of two, waits until it returns or is declared lost. One record of feature version 3.

## A majority that had seen nothing after the backup

**Found by** an independent tester (a model), on 0.3.0.

**Symptom.** Controllers that were restored together with one broker elected leaders without the intact one. 30 acknowledged records were
replaced, or the replicas differed. With brokers that returned after `declare-lost`, 10 records were lost without a quarantine copy.

**Cause.** The controllers treated a restore like a power loss, after which a majority suffices and one silent replica is not awaited.

**Fix.** `RestoreMarker` shows a controller that its files are a copy. It then waits for every broker, and `cluster health` names the silent ones.
The storage's `CopyMarker` was not enough: `rsync -a` leaves an unchanged marker in place, and a ctime also changes with `chown`.

**Test.** `RestoredControllersTest`, `RestoreMarkerTest`.

**Cost.** One rename per sync of the Raft log. If all controllers' directories are moved to other file systems while a broker is dead, the
cluster needs `cluster recover`.

**Remainder.** A block-level snapshot keeps creation times. Compare two executions. In one, all nodes lose power at time T, and broker 0 never
returns. In the other, the controllers and broker 1 are snapshotted at T, broker 2 fails at T, brokers 0 and 1 acknowledge records, and
the snapshots start with broker 2. Every running node has the same disk and receives the same messages in both. The first must
elect leaders, and the second must not. The same holds if brokers 1 and 2 fail at T and are replaced. Both cases are expected failures in
`RestoredControllersTest`. For the same reason the wait for two silent replicas stays, also on original files.

**An emptied broker** at first counted as an answer, although it can have been the only one that knew of newer members. An independent tester (a model)
had ten offsets acknowledged twice that way. Such a cluster now needs `cluster recover` (`brokerWithEmptyDiskDoesNotConfirmRestoredControllers`).
The next tester did the same with a damaged `metadata/image`, whose broker still reports its directory's cluster ID. Only a persisted image confirms a copy now
(`brokerWithDamagedImageDoesNotConfirmRestoredControllers`).
