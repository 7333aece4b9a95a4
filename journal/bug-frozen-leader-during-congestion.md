# A frozen leader kept its partitions for up to 9 s while most heartbeats were late

**Found by** reading the [congestion rules](bug-congested-controller-link.md). In the simulator, with heartbeats late by 900 ms, the failover took 5.7 s.

**Cause.** Only a leader's ISR removal ended the longer timeout, so a broker that follows no partition had no witness.

**Fix.** Followers already report a [cut link](bug-return-over-cut-link.md) after 1 s of silence. Two such reports since the broker's last heartbeat now count as an ISR removal does.
The failover takes less than 2.3 s, of which 0.9 s is the delay itself.

**Option.** One report would let a single follower that is cut off fail all its late leaders.

**Limit.** A leader with one running follower still gets the longer timeout. With the default `min.insync.replicas`, its successor could accept no write either.

**Tests.** `SlowLinkTest.frozenLeaderIsReplacedSoonWhileAllHeartbeatsAreLate`, `CongestedLinkTest.oneFollowerWithCutLinksFailsNoLateBroker`.
