# After a recovery, a partition on a newly added store stayed offline (open)

**Found by** seed 930001604. The first guess, the admission after a prefix copy, was wrong: the partition was empty and not compacted.

**Cause.** A broker registered with an added shard, and stopped before that store had recorded the registration. A new topic was assigned to the store. Then the controllers were restored, and a second broker's disk was emptied.
A store without a cluster ID flags its logs as lost, so two of three replicas reported a loss, and the election waits for an operator. It is no regression: `LossFlagger` was unchanged.

**Why it stays.** The added store equals an emptied one, and the recovery has lost the controllers' evidence. Exempting a shard that the broker's own metadata copy lacks would trust a disk that can be rolled back, and could
elect a log without acknowledged records. No such change was built. The wait loses nothing, and `partition force-election` ends it.

**Test.** `NewReplicaRecoveryTest.addedStoreThatIsAssignedBeforeItsRegistrationCompletesDelaysNoElection` is expected to fail.
