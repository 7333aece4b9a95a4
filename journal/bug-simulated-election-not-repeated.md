# The simulator gave up a forced election that was refused

**Found by** the simulator, seed 80000656 at 791eaec7. Later schedules no longer reach it with that seed.

**Symptom.** A partition stayed offline, and the progress check failed.

**Cause.** A bug of the simulator. `ProvenRollback` starts all brokers on snapshots that their proofs contradict, so each partition needs a forced election, and it
requested that twice, 1 s apart. Broker 0, which sends the requests, was down at the first. It had restarted 3 ms before the second, which the controller
refused with "only 2 of the live replicas have reported a position; retry".

**Fix.** `ProvenRollback` repeats the request until that partition has started an epoch. It still forces only partitions that were offline at the end of its
own sequence, and no check has changed.

**Test.** With only this change applied to 791eaec7, the seed passes.
