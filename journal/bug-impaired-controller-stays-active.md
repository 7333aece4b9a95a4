# A controller with a bad link stayed active

**Found by** an independent tester (a model).

**Symptom.** Writes with `min.insync.replicas=3` stopped when one broker lost only the active controller. Behind 0.7 s of delay, a failover
took over 5 s.

**Cause.** A controller resigned only if it missed two brokers.

**Fix.** One suffices. It also resigns after four small entries that each took over 750 ms to commit.

**Test.** `FailureDetectionTest.controllerThatMissesOneBrokerResignsInsteadOfFailingIt` and `controllerWithSlowCommitsResigns`.

**Cost.** If all controllers are that slow, each resigns up to once a minute.
