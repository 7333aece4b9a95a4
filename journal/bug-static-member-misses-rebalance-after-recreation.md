# A static member that missed a rebalance kept its position in a deleted topic

**Found by** an independent tester (a model), by reading. A developer (a model) reproduced it in a unit test, not with a real client.

**Symptom.** A cooperative static member missed the rebalance after its topic's recreation, and then rejoined with its partition.
Its commit of the old position, without an epoch, was accepted for the new topic.

**Cause.** A static member stays in the group with the subscription of its last JoinGroup, which precedes its assignment. Its partitions
therefore did not count as retained, and the new generation had the new topic's ID.

**Fix.** `GenerationTopicIds` keeps the deleted topics' IDs for each member until it joins a rebalance. Marking the partitions instead
would refuse their new owner's commits in every generation that the static member misses.

**Test.** `RecreatedTopicTest.refusesPositionOfStaticMemberThatMissedRebalance`.

**Cost.** Such a member's entry in the group's record has the tagged field that a migration already uses.
