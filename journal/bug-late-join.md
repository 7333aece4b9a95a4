# A timed-out join gave a partition two owners

- **Found by:** an independent tester, a model.
- **Symptom:** A second member processed a partition 5 s before the first had released it.
- **Cause:** The late copy of the first member's joining heartbeat lists no partitions, and counted as their revocation.
- **Fix:** The [rule for late requests](request-order.md), with a key per member and per instance ID, in both protocols.
- **Test:** `LateRequestScenarioTest`, `LateGroupRequestTest`. The seeds have no group members, so they cannot find it.
- **Cost:** One reconnection on a connection that is older than the coordinator. By its source, sarama returns that from `Consume` as an error.
