# The quarantine commands ignored offline shards

**Found by** an independent tester (a model): `tiering/quarantine-commands-ignore-offline-shards`.

**Symptom.** Fifteen removed records were on two offline shards. Both commands reported nothing missing, and exited with 0.

**Cause.** A broker answers for its online shards, and `QuarantineCatalog` did not look at the others.

**Fix.** Each offline shard, and each replica that reports no log, makes the result incomplete. A broker refuses a lower `shard.count` while a removed shard has quarantined files.
The restore of a tiered topic now looks for copies from the visible start, and not from the local one.

**Test.** `QuarantineCatalogTest`, `ShardDirectoriesTest.refusesToRemoveAShardWithQuarantinedFiles`.

**Cost.** That restore reads the bucket. A shard that 0.4.0 already excluded stays unseen.
