# A cut-off ISR acknowledged writes after its topic was recreated, or an election forced

**Found by** an independent tester (a model); row D12.

**Symptom.** Ten of ten records sent after the successful command were acknowledged and lost.

**Cause.** Leaders serve without the controllers, and neither command needed an ISR member.

**Fix.** Both need one member of each ISR to have applied the change, to have ended, or to be declared lost. An incomplete deletion blocks
its name.

**Test.** `WriteFencingTest`.

**Cost.** If all members' hosts are silent, the operator must first declare one lost. The controller keeps probing failed brokers. One
record of feature version 3.

**Attempts and remainder.** The first fix took a refused connection for an ended process. With an nftables `reject` rule, both commands
therefore still succeeded on real processes. Now the process must also have closed an idle connection with a FIN (`ProcessExitMonitor`;
`refusesForcedElectionIfFirewallResetsAndRejectsConnections`, `TcpPeerNetworkTest.reportsEndOfStreamAfterFinButNotAfterReset`). That costs one
connection per controller and broker, and a `broker declare-lost` if the active controller did not see the exit.

A replacement's registration also [passed for a fence](bug-replacement-fenced-running-isr.md).

A TCP proxy on the peer port that stops sends the same FIN and refusals as the exit of its broker, and the ISR behind it sees the same as after the
loss of all controllers, in which it must keep serving. `refusesDeletionIfProxyOfRunningMembersHasStopped` is expected to fail. The only fix left is to
require `broker declare-lost` before every forced election, which breaks the released runbook and Kafka's unclean ElectLeaders.
