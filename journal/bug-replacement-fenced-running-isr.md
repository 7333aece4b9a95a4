# A replacement's registration passed for the fencing of a running ISR

**Found by** a developer (a model), who looked for [the same mistake](bug-replacement-registration.md) elsewhere.

**Symptom.** On real processes, an ISR of two was cut off from all other nodes, and a process on an empty directory registered with one member's
`node.id`. `partition force-election` succeeded, and the old leader then acknowledged a record that the new leader lacked.

**Cause.** `WriteFencing` took any later incarnation of a member, and that incarnation's metadata, as evidence that the member had ended.

**Fix.** A member whose broker has since registered with an empty, old or wholly damaged disk is no evidence, so the other members decide.

**Test.** `WriteFencingTest.replacementOnAnotherDirectoryDoesNotFenceAnIsolatedMember`. Two tests of `RecoveryElectionTest` forced elections with
two replaced members and a silent one. They now expect the refusal, and declare that member lost before their other assertions.

**Cost.** If one member's disk was replaced and the others are silent, the operator must first declare one of those lost. The error names them.

**Still open.** An ISR whose members were all replaced counts as fenced. A refusal would be permanent, because a live broker cannot be declared lost,
and a partition that lost all its disks could never be forced. `refusesDeletionIfEveryRunningMemberHasAReplacement` is expected to fail.

One replacement can suffice [on a current copy of the disk](bug-copied-disk-fenced-running-isr.md). It also passes as the member if it is that broker's first
registration after `cluster recover`, which keeps no directory IDs. The request then still waits for the other isolated member to persist the recovered metadata,
unless that member has left the brokers' majority, as in a decommissioning. `BrokerQuorumTest` shows both cases with simulated brokers, and
`replacementAfterRecoveryDoesNotFenceADecommissioningMember` is expected to fail. No fix was attempted.
