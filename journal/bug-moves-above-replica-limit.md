# Reassignments ignored the replica limit

**Found by** an independent tester (a model), by reading.

**Symptom.** Reassignments and decommissions could put over 20,000 replicas on one broker, which can exhaust its heap.

**Cause.** Only the creation of partitions checked the limit, and it did not count the targets that moves had yet to add.

**Fix.** `PartitionIndex` counts those targets. A creation or reassignment above the limit is refused. A decommission skips brokers at the limit.

**Test.** `StateLimitsTest`: `refusesMoveToBrokerAtTheReplicaLimit`, `concurrentMovesCountPendingReplicas` and `decommissionSkipsBrokersAtTheReplicaLimit`.

**Cost.** A decommission is refused if the other brokers cannot take all its replicas; add a broker first.
