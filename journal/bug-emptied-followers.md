# Followers that had emptied their logs were elected

**Found by** an independent tester (a model); row D33, from seeds 700009419 and 700049938.

**Symptom.** After a forced election of the offsets log, two followers emptied their logs, the forced leader died, and one of them
was elected without an operator. A commit that all three had held was gone.

**Cause.** A divergence below the log start replaces the whole log, and nothing told the controller.

**Fix.** A recorded ISR member first registers again and names the log as lost (`PlannedLosses`). Reading showed two more
occurrences. A follower of the offsets log that truncates inside the compaction's copy now empties its log too, since its log
start rested on that copy. A former member that is elected before it has truncated now keeps its offsets log; the second test
showed that loss.

**Test.** `OffsetsLogElectionTest`. The truncation inside a copy has no test of its own.

**Cost.** One registration, which moves that broker's leaderships. The partition waits for the forced leader if that dies during
the copy.

**Attempts and remainder.** Marking the old members at the controller was rejected: one that was only paused returns in its old
incarnation, and could be elected at once. Lead, not run: a follower that is rebuilding the offsets log, and has not reached the
copy, keeps its log start under a forced leader that holds only a part of that copy.
