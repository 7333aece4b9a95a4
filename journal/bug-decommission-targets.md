# A decommissioning never ended, and its moves could not be cancelled

**Found by** an independent tester (a model); row N3.

**Symptom.** It waited for replicas on full or lost brokers. `reassignment cancel` refused its moves.

**Cause.** Placement knew neither condition, and the original replicas failed validation because one was being decommissioned.

**Fix.** Such brokers are no targets. Cancelling a move ends the decommissioning.

**Test.** `DecommissionTargetTest`.

**Cost.** The command is refused if no other broker can take a replica.

**Attempts and remainder.** Excluding only new targets was not enough, because a move also waits for its remaining replicas. Those are now
replaced too, if another broker exists.
