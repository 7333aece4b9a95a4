# A second restore repeated epochs and producer IDs

**Found by** independent testers (models): `operator/divergence-missed-after-second-restore` and `tiering/tiered-partition-offline-after-second-restore`.

**Symptom.** A consumer with a stored epoch skipped 100 records without an error. A tiered partition stayed offline, since its uploads had its leader's epoch.

**Cause.** The generation comes from the brokers' disks, which a restore rolls back, and every counter began at the generation's first value.

**Fix.** The first epoch has the clock's seconds, and producer IDs begin at a random value. A leader that finds a marker from its own or a higher epoch asks for a higher one. Elections after a recovery skip the reported epochs, since an image can lack such a raise.

**Test.** `RestoredHistoryTest.secondRestoreRepeatsNoEpochOrProducerId` and `leaderTakesEpochAboveThoseOfAbandonedUploads`. Of 24 seeds, 5 detect `S19_RECOVERY_REPEATS_EPOCHS`, and 6 `S19_RECOVERY_REPEATS_PRODUCER_IDS`.

**Cost.** A raise can use one of the 126 generations. Uniqueness is only probable: two restores have equal disks.
