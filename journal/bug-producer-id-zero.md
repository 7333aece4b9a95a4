# kafka-ts stored the first record of a cluster twice

**Found by** an independent tester (a model); another captured the requests.

**Symptom.** The first record of the cluster's first producer appeared twice, without a fault.

**Cause.** kafka-ts 1.4 takes producer ID 0 for none, so it retried that batch under a new ID.

**Fix.** No broker issues ID 0.

**Test.** `ProducerIdOwnershipTest.issuesNoIdZeroWithoutAPrincipal`.

**Cost.** None.
