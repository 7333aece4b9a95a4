# A delayed purge deleted later records

**Found by** an independent tester (a model).

**Symptom.** A DeleteRecords up to the high watermark timed out, and another client repeated it. It then arrived, and deleted 20 newer records (a variant of D10).

**Cause.** Its offset is chosen on arrival, and the controller compared it with no other deletion.

**Fix.** It conflicts with another connection's deletion on that partition.

**Test.** `DelayedAdminRequestTest.delayedPurgeKeepsRecordsThatFollowedAnotherPurge`.

**Cost.** One refusal for a long-lived client after another's purge. A delayed purge that nobody repeated still takes effect.
