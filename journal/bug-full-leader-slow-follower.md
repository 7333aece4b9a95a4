# A leader with a full disk stayed while a follower was marked slow

**Found by** an independent tester (a model).

**Symptom.** Writes stopped, although two other replicas had every record and space.

**Cause.** The slow follower stayed out of the ISR, because the leader counted itself as able to write. The controller replaces a
full leader only for two other members.

**Fix.** A leader with a full disk does not count itself.

**Test.** `SlowBrokerTest.excludedBrokerRejoinsSoThatALeaderWithAFullDiskIsReplaced`.

**Cost.** None.
