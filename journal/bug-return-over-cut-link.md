# Leadership returned to an end of a cut link

**Found by** an independent tester (a model); row H38.

**Symptom.** With one link between replicas cut and `min.insync.replicas=3`, writes stopped for over 4 s about every 8 s.

**Cause.** The preferred leader [handed over](bug-leader-that-cannot-commit.md) to the replica that reached both ends. The controller knew nothing of the
link, and returned the leadership after 5 s.

**Fix.** A follower's session with a live leader that it does not hear stays open without partitions, keeps connecting, and reports the cut link every
second. `LeaderBalancer` returns no partition to that leader while an ISR member's report is under 3 s old.

**Test.** `PartialFailureTest.leadershipReturnsToTheEndOfACutLinkOnlyOnceThatLinkWorks`, which includes a controller failover.

**Cost.** One connection attempt every 1.5 s and one message a second for each cut link, and none without one. A restart of either end
forgets the link, which costs one more stall.

| Option | Result |
|---|---|
| A backoff of the return | Not built: each attempt still stops writes, and a repaired link waits for the backoff |
| The former leader probes the follower | Not built: followers open the connections, so a one-way firewall rule would pass that probe |

**Remainder.** Load shedding and the balance by load do not read the reports. A partition that they move to an end of the link is handed over again.
