# A restored member made the leader cut acknowledged records

**Found by** an independent tester (a model), on real processes.

**Symptom.** The ISR had two members. The follower was restored from a `cp -a` backup that was taken while the controller was down, and the leader had
one damaged record above its persisted high watermark. The leader cut its log there: 19 intact acknowledged records left it, and their offsets were reused.

**Cause.** The backup was not below the WAL position that the controller had recorded, so the follower stayed credible. The leader took its answer
that it lacks the batch as proof that the batch is uncommitted. [An earlier fix](bug-intact-member-flagged-as-lost.md) had extended this to flagged members.

**Fix.** A broker whose directory is a copy stores its first incarnation in `wal/restored-INCARNATION`, and only then renews the copy marker, so a
crash or a failed write repeats the detection. `LogCompleteness` accepts a log of such a directory only if the recorded ISR names that incarnation or
a later one, which is not a recovered one. The change only withholds evidence for a cut; registrations and elections are as before.

**Rejected.** Reporting every copy as a lost disk. A cluster whose stopped brokers were all moved to other file systems would have no credible replica.
Setting the flags of lost logs: feature version 1 does not store them, and the controller's confirmation overrides them.

**Test.** `DamageTest.restoredMemberIsNoEvidenceThatADamagedBatchIsUncommitted` fails without the fix, and
`restoredMembersThatRejoinedShowThatADamagedBatchIsUncommitted` checks the opposite case.

**Cost.** If every other member runs on a copy and has not rejoined, a leader with a damaged uncommitted batch waits for a forced election.
While an ISR dates from `cluster recover`, it waits if any other replica's directory was ever a copy.

**Still open.** A block-level snapshot and a restore over the existing files keep the copy marker's creation time, so the broker takes them for a
restart. So it does with a backup that has no marker, or preserved times on a file system without creation times.
A snapshot has the same bytes and times as an intact member, so the only fix would be never to cut without an operator.
`DamageTest.memberOnABlockSnapshotIsNoEvidenceThatADamagedBatchIsUncommitted` is expected to fail.
