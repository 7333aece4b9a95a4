# The migration back to the classic protocol left no owner, or two

- **Found:** An independent tester (a model) (D19).
- **Cause:** Kafka takes target assignments for ownership, and the group epoch for the generation. Members with an older epoch got ILLEGAL_GENERATION, stopped their heartbeats and expired while they processed records.
- **Fix:** The migration always starts a rebalance. Until it ends, also across a failover, Heartbeat, SyncGroup and OffsetCommit accept a member's older generation.
- **Test:** `PartitionOwnershipTest`, `ProtocolUpgradeTest.acceptsCommitWithMemberEpochOnlyUntilMigrationToClassicEnds`.
- **Cost:** One rebalance per migration.
