# A replacement on a copied disk passed for the fencing of a running ISR

**Found by** an independent tester (a model), on real processes, as a gap in [an earlier fix](bug-replacement-fenced-running-isr.md).

**Symptom.** An idle ISR of two was cut off, and a process registered on a copy of the leader's directory, taken after its last write.
`partition force-election` succeeded, and the old leader then acknowledged a record. With an outdated copy, the election is refused.

**Cause.** The copy has the member's directory ID and WAL position, so `WriteFencing` took its registration for a restart, which shows that the member has ended.

**Fix.** `ProcessExitMonitor` remembers a registration from another peer endpoint that follows no observed exit. Such a member is no evidence, so the other members decide.

**Test.** `WriteFencingTest.replacementOnACurrentCopyDoesNotFenceAnIsolatedMember`.

**Cost.** If one member changed its endpoint after a power loss and the others are silent, the operator must first declare one of those lost.

**Still open.** A copy that advertises the same endpoint cannot be told from a restart after a power loss. A controller that starts from a snapshot with the new
registration does not know the old endpoint, because persisting it needs a new metadata format.
`replacementOnACurrentCopyDoesNotFenceAfterControllersRestartFromSnapshots` is expected to fail.
