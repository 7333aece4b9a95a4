# `consume --max-messages` committed without a leader epoch

**Found by** a model, by reading; then shown on 0.3.2.

**Symptom.** If the limit fell inside a fetched batch, the commit had no epoch. Neither a recreation nor a forced election could
be detected from that position.

**Cause.** The command rewound with a `seek` that clears the epoch.

**Fix.** It seeks with the epoch of the last printed record, or else of the next one, and commits that position explicitly.

**Failed attempt.** With the `seek` alone, the client omitted the partition from the commit, since its epoch awaited validation.

**Test.** `ClientCommandTest.consumeCommitsLeaderEpochWhenMaxMessagesEndsInsideABatch`.

**Cost.** One more commit at the exit.
