# A recovery dropped an acknowledged change that had followed another

**Found by** the simulator, with seed 900109048 on 99531329.

**Symptom.** A user was created, two of three brokers held it, and all nodes lost power. One holder's disk was rolled back, and the controllers
were recovered without the other. That broker returned, accepted the recovered image, and the user was gone.

**Cause.** A broker insists only on the barrier after the last stable one, since later ones can come from an abandoned branch. Several
barriers became stable at once and were acknowledged, and the broker lost power before it had persisted their stability.

**Fix.** The reply to a change that followed an unstable barrier waits for a second, empty barrier, whose entry records the first one's stability.

**Test.** `RestoredControllersTest.secondOfTwoConcurrentChangesSurvivesRecoveryWithoutItsOnlyHolder`.

**Cost.** One more commit and broker sync before the reply to such a change.

**Remainder.** Only replies wait. A change that was never acknowledged can still have begun to take effect before such a recovery undoes it.
