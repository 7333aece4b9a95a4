# A batch was acknowledged with fewer copies than min.insync.replicas

**Found by** an independent tester (a model).

**Symptom.** With `min.insync.replicas=3`, a paused controller, and a follower that stalled, recovered and died, a batch was acknowledged with two copies.

**Cause.** The recovered follower counted at admission. When the pending shrink took effect, the leader acknowledged before it checked the ISR's size.

**Fix.** A commit under too small a recorded ISR fails the pending batches with a retriable error.

**Test.** `BackpressureTest.delayedShrinkBelowMinInSyncReplicasAcknowledgesNothing`.

**Cost.** None.
