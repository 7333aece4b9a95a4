# A cut-off ISR acknowledged writes after its topic was recreated, or an election forced

**Found by** an independent tester (a model); row D12.

**Symptom.** Ten of ten records sent after the successful command were acknowledged and lost.

**Cause.** Leaders serve without the controllers, and neither command needed an ISR member.

**Fix.** Both need one member of each ISR to have applied the change, to have ended, or to be declared lost. An incomplete deletion blocks
its name.

**Test.** `WriteFencingTest`.

**Cost.** If all members' hosts are silent, the operator must first declare one lost. The controller keeps probing failed brokers. One
record of feature version 3.

**Attempts and remainder.** A refused connection counts as an ended process, which a rejecting firewall can imitate;
`refusesDeletionIfFirewallRejectsConnectionsToRunningMember` is expected to fail. Without that evidence every documented forced election
would need `broker declare-lost` first.
