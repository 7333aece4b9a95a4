# `cluster start` succeeded while a partition refused writes

**Found by** an independent tester (a model), as a lead.

**Symptom.** The command returned although a partition with `min.insync.replicas=3` had two replicas in sync.

**Cause.** The launcher's health check assumed a minimum of two.

**Fix.** It reads the setting of each topic that has an under-replicated partition.

**Test.** `OutageCommandTest.partitionBelowItsMinIsrSizeDoesNotAcceptWrites`.

**Cost.** The command can wait for a third replica to catch up.
