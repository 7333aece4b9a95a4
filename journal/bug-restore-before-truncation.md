# `quarantine restore` succeeded before the records were quarantined

**Found by** an independent tester (a model).

**Symptom.** Returned brokers could not reach the forced leader. The command appended 0 of 100 removed records, and exited with 0.

**Cause.** It looked only at files, and the records were still in those brokers' logs.

**Fix.** A replica that still holds removed records is a problem, with exit code 3. So is a file that appears while the command
runs.

**Test.** `RestorePlanTest.reportsReplicaThatStillHoldsRemovedRecords`.

**Cost.** One more request to each broker.
