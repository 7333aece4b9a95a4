# Moves neither ended nor cancelled while an original replica's broker was down

**Found by** an independent tester, a model, on 0.4.0: `operator/cancelled-moves-never-end-while-broker-is-down`.

**Cause.** The leader removed the leaving replicas from the ISR only once every target was in sync, also one that the move does not touch.

**Fix.** `MetadataImage.listRequiredTargets`, which the leader and the controller share, omits an original replica outside the ISR whose broker is down. Each leaving replica must have a replacement,
so the partition ends with as many live copies as it had without the move. A pending change of shards, and a remainder below `min.insync.replicas`, still wait. `reassignment status` names the broker.

**Options.** The tester proposed to skip such partitions in the plan. That leaves a move stuck whose broker fails after the plan.

**Second cause, by reading.** A broker can leave the ISR before the controller fails it, and that failure is no event for the partition. Leader and controller now keep reviewing such a move.

**Wrong guess.** The first version required `MIN_REPLICA_COUNT` remaining targets, which is three, and so changed nothing.

**Tests.** `DiskStallsTest.canceledMoveEndsWhileOriginalReplicaIsDown`, `moveCompletesWhileOriginalReplicaIsDown` and `moveThatLowersTheReplicaCountWaitsForOriginalReplica`.
