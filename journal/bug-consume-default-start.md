# `consume` crashed in its default mode

**Found by** an independent tester (a model). It was a regression of [an earlier fix](bug-consume-skips-records.md), whose tests all used
`--from-beginning` or committed offsets.

**Symptom.** `consume TOPIC` always ended with an `IllegalArgumentException`.

**Cause.** Kafka's `LATEST` policy has the timestamp -1, which was passed to `offsetsForTimes`.

**Fix.** That policy seeks to the end. Two skips that the crash hid are closed too: a recreated topic is read from its start, and a group
member commits its positions when a rebalance revokes them. At first a refusal of that commit ended the command after a
recreation, which another tester found; it is now a warning.

**Test.** `ConsumerPositionsTest`, `ClientCommandTest.consumeStartsAtTheEndByDefault` and `idleConsumerCommitsItsStartPositionInARebalance`.

**Cost.** One more topic lookup at the start.
