# A recovery lost a forced election, and elected its leader without an offset gap

**Found by** the simulator, with seed 920011050, and repeated on real processes. Later changes gave that seed another schedule.

**Symptom.** A broker was forced to lead while it ran alone. All controllers and its `metadata/image` were then lost. After `cluster recover`,
it led again with 4 of 21 committed records.

- Followers with a durable high watermark above 4 stopped with "no election was forced", and the partition served nothing.
- In a scenario test, a follower with an older durable high watermark truncated to offset 4. Without a gap, new records would reuse committed offsets.
- The epoch's start lowered `minLogStartOffset` from 13 to 4, so the metadata lost an acknowledged record deletion.

**Cause.** Such an election removes the failed brokers from the majority, so one broker holds its only copy. Its log kept the forced epoch,
which made it the highest position of the recovery election.

**Fix.** `RecoveryElections.mayFollowLostForcedElection` excludes a log that alone has an epoch unknown to the recovered image, if all other logs
are intact and two are longer. That epoch committed nothing, and the result equals the one with that broker's disk empty.

**Test.** `LostForcedElectionTest`. The seed passes with this fix alone.

**Cost.** The forced election is undone, so the records that it would have removed stay in the log.
