# An intact member could not show that a damaged batch is uncommitted

**Found by** the simulator, in seed 1763.

**Symptom.** A member of the ISR restarted at feature version 1, and the upgrade was finalized. Before the member had rejoined, the leader lost its
only copy of an uncommitted batch. The partition served nothing until an operator forced an election.

**Cause.** The leader discards such a batch if a member lacks it, and [a log that is flagged as lost never says so](bug-emptied-replica-as-evidence.md).
Feature version 1 stores no flags, so each start flags every log. The flag ends when the log rejoins, which the damaged batch prevented.

**Fix.** A flagged member that lacks the batch asks the controller whether it is credible (`LogCompleteness`). If so, and if it has not registered
again, it reads its log once more and answers from that. A credible member is in the recorded ISR and has registered no loss since, so it holds every committed record.
Recovery elections rely on the same evidence, which the controller records at every feature version. The flag stays, so no election changes.

The query is `GetLineage` with the epoch `CREDIBLE_MEMBERS`, because 0.3.0 to 0.3.2 have the same protocol version and cannot decode a new request type.
Their controllers answer with an empty lineage, which confirms nothing: the partition waits until the active controller and the member are upgraded.

**Rejected.** Starting without flags at feature version 1. An intact member and one that discarded a damaged suffix in an earlier process can have
equal logs and receive equal registrations. The second would make the leader discard committed records.

**Test.** `DamageTest.memberThatRestartedAtFeatureVersionOneShowsThatADamagedBatchIsUncommitted` fails without the fix, and
`emptiedMemberThatRestartedAtFeatureVersionOneIsNoEvidence` checks the opposite case. The nodes of seed 1763 log the same lines as before up to
the repair that stalled. Its leader then cuts the four logs exactly at their committed offsets.
On real processes, with the flags caused by deleting the followers' `metadata/image`, the partition stalled before the fix and recovers with it.

**Cost.** One controller request for each such repair request. Without a controller, the answer takes 2 s.
