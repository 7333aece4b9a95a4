# An admin client did not find a group during its migration

- **Found:** An independent tester (a model).
- **Cause:** The client falls back from ConsumerGroupDescribe to DescribeGroups, and the group migrated between the two.
- **Fix:** For two minutes after a migration, DescribeGroups returns the members in state `PreparingRebalance`. Assignments are omitted, since that API does not check topic ACLs.
- **Test:** `ProtocolUpgradeTest.answersDescribeGroupsThatMigrationOvertakes`.
- **Cost:** None.
