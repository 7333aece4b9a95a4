# A recovery lost a forced election, and elected its leader without an offset gap

**Found by** the simulator, with seed 920011050, and repeated on real processes. Later changes gave that seed another schedule.

**Symptom.** A broker was forced to lead while it ran alone. All controllers and its `metadata/image` were then lost. After `cluster recover`,
it led again with 4 of 21 committed records.

- Followers with a durable high watermark above 4 stopped with "no election was forced", and the partition served nothing.
- In a scenario test, a follower with an older durable high watermark truncated to offset 4. Without a gap, new records would reuse committed offsets.
- The epoch's start lowered `minLogStartOffset` from 13 to 4, so the metadata lost an acknowledged record deletion.

**Cause.** Such an election removes the failed brokers from the majority, so one broker holds its only copy. Its log kept the forced epoch,
which made it the highest position of the recovery election.

**Fix.** No leader is elected if one log alone has an epoch unknown to the recovered image, all other logs are intact, and two are longer
(`RecoveryElections.mayFollowLostForcedElection`). The operator forces the election again, which leaves a gap and keeps the record deletion.

**Failed attempt.** Electing the highest of the other logs [lost acknowledged records](bug-recovery-excluded-newest-log.md).

**Test.** `LostForcedElectionTest`.

**Cost.** The partition is offline until the operator acts.
