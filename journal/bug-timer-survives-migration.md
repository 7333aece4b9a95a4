# A timer from before two migrations expelled a live member

- **Found:** `RandomOwnershipTest` showed two owners in 1 of 6,000 seeds.
- **Cause:** Kafka's migration to the classic protocol leaves the members' KIP-848 timers running. If the group migrated again within the rebalance timeout, they removed members that still processed records.
- **Fix:** The migration cancels them.
- **Test:** `PartitionOwnershipTest.keepsMemberWhoseRebalanceTimeoutStartedBeforeTwoMigrations`.
- **Cost:** None.
