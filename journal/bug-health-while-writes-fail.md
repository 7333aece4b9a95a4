# `cluster health` and `await-safe-stop` reported success while writes failed

**Found by** an independent tester (a model); row N1.

**Symptom.** With the brokers' peer ports blocked, the cluster was "healthy" and a stop "safe". So was a stop that left only a
member with a full disk.

**Cause.** Both commands trusted the recorded ISR, which a leader that reaches no follower never shrinks.

**Fix.** They ask every leader what it can commit, for up to 2 s, and do not count members with a full disk.

**Test.** `WritablePartitionsTest`.

**Cost.** One more request to each broker, and 2 s if a partition refuses writes.

**Attempts and remainder.** `/health/ready` is unchanged: it describes the broker, and would otherwise make all brokers unready at
once.
