# A librdkafka producer stayed at a former leader

- **Found by:** an independent tester, a model, once in the [promise check](promise-check-0.4.0.md). Row H25.
- **Symptom:** A partition's leadership left and returned within seconds. Its records then timed out after 300 s.
- **Cause:** The client moves a partition from broker A to B in A's thread. If it learns of the return while that thread is busy, it finds the partition still at A and changes nothing, so the pending move completes.
  From then on it takes B for a preferred replica, and ignores every response that names A.
- **Reproduction:** The case `h25` of `experiments/client-workarounds` keeps that thread busy with a slow compression. The 80 earlier attempts had only disconnected the client.
- **Fix:** If a librdkafka connection writes to a partition 2 s after its first leader hint in that epoch, one refusal names the refusing broker. The next Metadata or hint is then a change of the leader ID.
- **Test:** `LeaderHintTest`.

| librdkafka 2.14 | The next record |
|---|---|
| Before | Not delivered within 25 s |
| Kafka 4.4 | Not delivered within 25 s |
| After | Delivered after 2.4 s, in both runs |

- **Cost:** Up to 64 entries for a connection that got hints. A client that was only slow gets one more refusal. No write is accepted because of a hint.
- **What remains:** By their source, versions before 2.8 take no hint, or none with a known epoch. Consumers get no such hint.
- **Not chosen:** Moving the leadership, which one producer could then do to all clients.
