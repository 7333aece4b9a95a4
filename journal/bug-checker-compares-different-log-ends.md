# The simulator compared compacted replicas at different log ends

**Found by** seed 930011900, which reported five superseded, deleted or aborted records on one replica.

**Cause.** The checker's error. It reads the replicas in turn, each up to the committed end at that moment, while the simulation runs. Five records committed before the third read.
They were 450 offsets above the point, and the other two replicas had them too. The offset gap was irrelevant.

**Fix.** `CompactionChecker.verifyReplicas` compares only reads with one end offset. Otherwise all replicas are read again, and a run in which that never succeeds fails for lack of progress.

**Test.** The seed passes, with the same schedule up to that comparison.
