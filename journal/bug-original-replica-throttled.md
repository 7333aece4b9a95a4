# A reassignment throttled an original replica

**Found by** an independent tester (a model), by reading; then shown in the simulator.

**Symptom.** During a reassignment, a restarted fourth replica caught up under the throttle.

**Cause.** The leader took every replica after the third for an added one.

**Fix.** It uses `originalReplicaCount`, which exists from feature version 3.

**Test.** `PartialFailureTest.reassignmentDoesNotThrottleAnOriginalFourthReplica`.

**Cost.** None.
