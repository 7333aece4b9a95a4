# `cluster verify` called an empty replica identical

**Found by** an independent tester (a model), by reading.

**Symptom.** "All replicas are identical" and exit code 0 while a replica was empty or far behind.

**Cause.** Each offset was compared only among the replicas that held it.

**Fix.** A replica outside the ISR whose log ends below a high watermark makes the result incomplete. What it holds is still compared.

**Test.** `ClusterVerifyCommandTest.reportsOutOfSyncReplicaThatLacksCommittedRecordsAsIncomplete`.

**Cost.** The command exits with 3 during a rebuild or a reassignment.
