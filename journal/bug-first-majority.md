# A recovery could undo a change that the first members had acknowledged

**Found by** a randomized model of rule R16.

**Symptom.** With first members 0, 1 and 2 of five brokers, 0 and 2 acknowledged a change. Then 1, 3 and 4, whose copies named no members,
recovered without it.

**Cause.** The first change of members had no previous members to overlap with.

**Fix.** All brokers count as its previous members. They also confirm restarted controllers if all are connected and one has an image.

**Test.** `BrokerQuorumTest.noChangeIsAcknowledgedUntilAMajorityOfAllBrokersKnowsTheFirstMembers`.

**Cost.** The first change needs a majority of all brokers.
