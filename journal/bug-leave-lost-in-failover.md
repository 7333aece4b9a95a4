# A leave that is lost in a failover stalls partitions (open)

- **Found:** An independent tester (a model): 46 s after a member closed while its coordinator was frozen (N11).
- **Cause:** The client sends its leave only to the frozen broker, and exits.
- **Fix:** None is possible in the broker. The new coordinator receives nothing from a member that has left, and nothing from one that still processes records and waits for the old coordinator. A shorter timeout would give the second one's partitions two owners, since default clients wait 30 s for a silent broker.
- **Further failovers:** These no longer restart a KIP-848 member's timeout. The coordinator logs, every 10 s, how long a loaded member has been silent, and its successor waits for the rest, or at least 15 s (`SilentMembers`). This was not attempted for classic members, whose group has one record that each returning member would rewrite.
- **Test:** `KnownGroupIssuesTest.reassignsPartitionsOfMemberWhoseLeaveIsLostInFailover`, expected to fail; `CoordinatorDisruptionTest.continuesSessionTimeoutOnlyOfMemberThatWasSilentSinceEarlierFailover`.
- **Cost:** A live member that reaches none of several successive coordinators for 45 s in all now expires, as it would under one. A tagged field, which earlier releases ignore.
