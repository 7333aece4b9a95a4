# A kafka-go group read nothing after an undeletion

- **Found by:** an independent tester, a model (`kafka-go-stalls-after-undeletion`).
- **Symptom:** A member that had started while its topic was hidden stayed without partitions, in a stable group and without an error.
- **Cause:** The coordinator relied on the group's leader to notice the topic. By default, that of kafka-go never looks again.
- **Fix:** A stable classic group that subscribes to an undeleted topic rebalances if a subscribed partition is unassigned, after a change of its topics and after a load. Groups with static members already did.
  A group that awaits its assignment at that moment starts the rebalance again.
- **Wrong guess:** The first fix passed its test, and the script still failed. kafka-go declares version 1 of a subscription and sends only the fields of version 0, so it seemed to have no topics. The check now reads only those fields.
- **Cost:** If an assignor leaves partitions unassigned on purpose, such a group rebalances once after each failover.
- **Remains:** If the leader's own rebalance gets Metadata from a broker that has not yet seen the undeletion, only the next rebalance or failover helps. A check after each SyncGroup would make such an assignor rebalance forever.
- **Test:** `PartitionOwnershipTest.assignsUndeletedTopicIfLeaderWatchesNoPartitionCounts`, and `rebalancesAfterUndeletionIfSubscriptionIsShorterThanItsVersion`.
