# A missed topic deletion kept a broker out of ISRs

**Found by** an independent tester (a model); row F19.

**Symptom.** A broker that caught up from a metadata snapshot kept following a deleted topic. After that topic's leader restarted,
two sessions closed each other ten times a second.

**Cause.** A snapshot has no `RemoveTopic` for a retired ID, and a session for an old incarnation connected to the new one.

**Fix.** `RetireTopicIds` also starts the scan for deleted topics, and a session connects only to the incarnation that the image
shows.

**Test.** `PrunedEpochScenarioTest.runningBrokerDeletesATopicThatASnapshotOmits`.

**Cost.** One scan of the local logs for each retirement, at most every two minutes.
