# `cluster health` could not tell a full broker from a failed one

**Found by** an independent tester, a model. A broker at `client.max.connections` was listed as missing, and its partitions as leaderless.

**Cause.** The command counts a broker that does not answer it as down. If that broker held a replica of a leaderless partition, it even printed `broker declare-lost` for it.

**Fix.** The report names the brokers that the active controller considers live but that did not answer, with the likely causes, and proposes no declaration for them.

**Option.** Counting such a broker as live would report `healthy` while new clients cannot reach its partitions, so the status and the other lists are unchanged.

**Test.** `HealthQueryTest.tellsRunningBrokerThatRefusesConnectionsFromFailedOne`.
