# A KIP-848 partition had two owners

- **Found:** An independent tester (a model) killed the coordinator during `onPartitionsAssigned` (D18). Any lost heartbeat suffices.
- **Cause:** A client reports its last finished reconciliation. Kafka took a partition that it had not reported yet for revoked.
- **Fix:** `AssignmentAcknowledgements` counts such a partition as owned and keeps offering it until the member reports it. After a load, all partitions are unacknowledged.
- **Failed attempts:** releasing an unsubscribed topic at once gave two owners in 4 of 200 seeds. Waiting for a report that the previous load had received stalled 38 of 3,000; the coordinator now requests it with one NOT_COORDINATOR.
- **Limit:** an unsubscribed, unacknowledged partition is released after 30 s. A member that stays in one reconciliation for longer and subscribes again could still take it.
- **Test:** `PartitionOwnershipTest.withholdsPartitionsOfMemberInAssignmentCallback`, `RandomOwnershipTest`.
- **Cost:** A partition that moves before it is acknowledged, or during a failover, takes one more assignment and revocation. No format changes.
