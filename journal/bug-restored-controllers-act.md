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
