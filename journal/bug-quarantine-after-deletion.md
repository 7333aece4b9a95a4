# A returning follower copied deleted records to quarantine

**Found by** an independent tester (a model); row F20.

**Symptom.** A follower that reached its leader before the controller filled its disk with 431 MiB of records that an operator had
deleted.

**Cause.** It judged the leader's snapshot by metadata that lacked the deletion.

**Fix.** It refreshes its metadata before it installs a snapshot that they do not explain.

**Test.** `PartialFailureTest.followerWaitsForTheMetadataThatExplainsADeletion`.

**Cost.** Such a follower does not catch up without a controller. It could not join the ISR then either.
