# A leave that is lost in a failover stalls partitions (open)

- **Found:** An independent tester (a model): 46 s after a member closed while its coordinator was frozen (N11).
- **Cause:** The client sends its leave only to the frozen broker, and exits.
- **Fix:** None is possible in the broker. The new coordinator receives nothing from a member that has left, and nothing from one that still processes records and waits for the old coordinator. A shorter timeout, or one that accumulates across failovers, would give the second one's partitions two owners, since default clients wait 30 s for each silent broker.
- **Test:** `KnownGroupIssuesTest.reassignsPartitionsOfMemberWhoseLeaveIsLostInFailover`, expected to fail.
- **Cost:** None.
