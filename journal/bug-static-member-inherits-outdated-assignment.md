# A static classic member's restart left partitions unassigned

- **Found:** An independent tester (a model) added a topic or partitions around a restart (D16).
- **Cause:** Kafka gives the successor its predecessor's assignment without running an assignor. Below JoinGroup 9, no client then knows that it leads.
- **Fix:** `ClassicOwnership` starts a rebalance if the topics changed or a subscribed partition is unassigned. It checks after a static replacement, a topic change and a load.
- **Test:** `PartitionOwnershipTest`. `RandomOwnershipTest` failed 22 of 200 seeds before the ownership fixes, and passes 3,000.
- **Cost:** A static group whose custom assignor omits partitions rebalances once at each of those events.
- **Open for kafka-python 2.3.0:** its script failed in 10 of 12 runs on 0.3.3, and also on 0.3.1 and 0.3.2. In the six that were inspected, the coordinator had assigned all ten partitions. In one log the client
  joined twice, and never applied the second assignment, probably because that join outlasted its `poll`: its source abandons a join that only new metadata caused if `poll`
  returns before the SyncGroup response. Six more runs, with debug logging on busy cores, passed. With `poll(0)`, an expected failure in `KnownClientIssuesTest` shows it in 10 of 10 runs,
  and a dynamic member without a restart failed in its one run. No way for the broker to avoid that was tried.
