# An undeletion gave a KIP-848 partition a second owner

**Found by** an independent tester, a model, on 0.4.0 (`two-owners-after-undeletion`).

**How it showed.** A member was inside `onPartitionsAssigned`, and repeated its previous report after a coordinator's failover. The topic was deleted and undeleted, and a second member got two of its partitions.

**Cause.** `AssignmentAcknowledgements` forgot the unacknowledged partitions of a topic that was deleted for clients. A hidden topic returns with the same ID.

**Fix.** Only a purged or renamed topic's partitions are forgotten. A hidden topic's are withdrawn, like those of an unsubscribed topic. The timeout of 30 s for a withdrawal would have left
the bug for a longer callback, so a hidden topic's is the member's rebalance timeout, after which the client leaves by itself.

**Cost.** A member that never received an assignment of the hidden topic has nothing to report, and gets no further partitions until that timeout, 5 minutes by default. That needs a lost response at the deletion.

**Test.** `RebalanceTimeoutTest.keepsUnacknowledgedPartitionsOfHiddenTopic`. The seeded simulation has no group members, so it has no trigger for this.
