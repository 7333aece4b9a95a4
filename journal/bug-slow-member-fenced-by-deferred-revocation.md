# A deferred revocation fenced a slow KIP-848 member

- **Found:** An independent tester (a model) restarted the peer of a slowly polling Java consumer, which was fenced while it processed records. Its partitions had two owners. This was a regression of [the fix for D18](bug-unacknowledged-partition-released.md).
- **Cause:** Kafka starts the rebalance timeout when it decides on a revocation. The member learns of it only after acknowledging the partition, so two reconciliations had to fit into one timeout. The 30 s wait for a withdrawn partition counted too.
- **Fix:** Each new acknowledgement or withdrawal restarts the timeout, with 30 s added while a partition is withdrawn. A repeated report does not.
- **Test:** `RebalanceTimeoutTest`.
- **Cost:** A member that hangs after such a step is fenced one timeout after that step, and so later than before.
