# A new broker reports logs as lost that it never had

**Found by** the simulator; part of row H9.

**Symptom.** A reassignment adds a broker that has just joined. One other disk and all controllers are lost before it has caught up. After `cluster recover` the
partition stays offline until a forced election.

**Cause.** An empty disk flags every log that its first stable image assigns to it. The reassignment preceded that image, so two replicas reported a lost log.

**Fix.** If the controllers had no record of the broker, its first stable image flags nothing. The broker derives that from its registration: a first incarnation
of the generation whose undamaged store counts as lost. It needs no format, and works before finalization.

The broker still flags every log until that image, because a recovery can adopt a history in which it had another disk. It keeps the finding only in memory, so
a restart or a second registration before then flags its logs as before.

**Options.** Storing the assignment at the registration with the flags would also cover an emptied broker's new replicas, but needs a format, and a rule for unstable removals.

**Tests.** `NewReplicaRecoveryTest` and `LostLogsMutationTest`. The race was not reproduced on real processes.
