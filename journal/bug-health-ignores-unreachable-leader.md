# `cluster health` ignored a leader that clients could not reach

**Found by** an independent tester (a model).

**Symptom.** With a firewall rule on one Kafka port, a third of the partitions took no write, and the command exited with 0.

**Cause.** While a controller was active, a missing answer was ignored, because 0.1.0 does not know that request.

**Fix.** A request that every release answers comes first. A broker that fails it counts as down, also in `await-safe-stop`. Its leaderships do not move: controllers cannot see that fault.

**Test.** `WritablePartitionsTest.brokerThatClientsCannotReachIsNeitherHealthyNorSafe`.

**Cost.** One more request per broker.
