# Operator commands waited 20 s for each bootstrap server that was off

**Found by** an independent tester (a model).

**Symptom.** `cluster health` took 25 s instead of 3 s.

**Cause.** The reachability check, and then the first request, each tried the servers in order.

**Fix.** The other servers are probed 250 ms after the first, and the command begins with the one that accepts. Kafka's admin client picks its
own server, which another tester noticed, so it now gives up a connection attempt after 2 s instead of 10 s. That part has no test.

**Test.** `ConnectionOptionsTest` and `CommandNetworkTest.operatorCommandDoesNotWaitForASilentBootstrapServer`.

**Cost.** None.
