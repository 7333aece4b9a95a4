# One leader's failure left a Connect connector without tasks

**Found by** an independent tester, a model, on 0.4.0 (`connect-tasks-stop-after-leader-kill`).

**How it showed.** The leader of `connect-configs` was killed while a connector's commit record awaited its acknowledgement. The retry was stored too. The connector then reported `RUNNING` with no tasks,
and had written nothing 90 s later.

**Cause.** Connect writes its own topics without idempotence, and `connect.properties` permitted that, on the wrong assumption that a repeated record changes nothing. The same presumably happens on Kafka; that was not run.

**Fix.** `connect.properties` sets `exactly.once.source.support=preparing`, with which the leading worker writes that topic in transactions. `enabled` would also change every source task.
Dropping a batch that equals the previous one in the broker was rejected: without a producer ID, two equal batches can both be meant.

**Cost.** With ACLs, workers need a transactional ID. A worker without the shipped setting keeps the bug.

**Test.** The tester's script passes with the new file, in three kills. `ConnectTest.copiesEachLineOnceThroughBrokerKillsAndWorkerRestart` requires the leading worker's transactional ID.
