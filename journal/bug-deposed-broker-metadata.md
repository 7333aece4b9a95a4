# A deposed broker kept its clients on stale metadata

**Found by** an independent tester (a model); row F9.

**Symptom.** A broker without controllers, which still heard one peer, named itself as the leader for as long as the fault lasted.
Its clients asked no other broker.

**Cause.** It counted as isolated only without any peer, or once followers had fenced every leadership.

**Fix.** A broker that neither the controller nor any ISR confirms closes client connections for 1.5 s of every 4 s.

**Test.** `PartialFailureTest.deposedBrokerThatStillHearsAPeerTurnsItsClientsAway`.

**Cost.** Without a controller quorum, a request to a broker that serves none of its partitions can take 1.5 s longer.

**Attempts and remainder.** Closing them for good was rejected. With the quorum and one of three brokers down, both others are in
this state, and `cluster health` could no longer name the cause. The pauses alone failed `OutageTest`, because that command does not
retry, so its requests are exempt.
