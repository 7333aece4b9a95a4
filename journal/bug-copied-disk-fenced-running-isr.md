# A replacement on a copied disk passes for the fencing of a running ISR

**Found by** an independent tester (a model), on real processes, as a gap in [an earlier fix](bug-replacement-fenced-running-isr.md).

**Symptom.** An idle ISR of two was cut off, and a process registered on a copy of the leader's directory, taken after its last write.
`partition force-election` succeeded, and the old leader then acknowledged a record. With an outdated copy, the election is refused.

**Cause.** The copy has the member's directory ID and WAL position, so `WriteFencing` takes its registration for a restart, which shows that the member has ended.

**Still open.** No fix was built. Two were considered:

- Require an observed exit. A power loss shows none, and the restarted broker is live, so it cannot be declared lost. The refusal could be permanent.
- Distrust a registration from another endpoint. The controllers keep only the latest registration, so the member's endpoint would need a new
  metadata format to survive their failover. Recording the move as a lost disk would instead remove the credibility of every broker whose address changes.

**Test.** `WriteFencingTest.replacementOnACurrentCopyDoesNotFenceAnIsolatedMember` is expected to fail.
