# A refused commit made a member skip records of another topic

**Found by** an independent tester (a model), in the [second fix](bug-member-commits-new-epoch-after-skip.md) of another bug.

**Symptom.** A cooperative librdkafka member had no offsets in two topics. One was recreated, and its correct commit there was refused.
It skipped 100 of 100 records of the other topic.

**Cause.** A refusal discards all positions of a classic member, and start offsets protect only the recreated topic.

**Fix.** The second fix's demand for evidence is undone while a partition of another subscribed topic lacks an offset. The regression was
the worse bug, since it hit a correct member in a topic that nobody had changed.

**Open.** The other refusals have the same effect: `keepsPositionInOtherTopicAfterRefusal`. The coordinator does not know the discarded
position, and a start offset would deliver the other topic's whole history, so that was not built.

**Test.** `DiscardedPositionTest.refusesFirstCommitWithNewEpochOnlyIfOtherTopicHasOffsets`.

**Cost.** The old bug returns for such groups.
