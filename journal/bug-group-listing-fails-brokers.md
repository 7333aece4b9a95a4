# Listing a million groups got running brokers declared down

- **Found by:** an independent tester, a model (`group-listing-fails-brokers`).
- **Symptom:** With 980,900 groups, each listing of a Java client failed brokers for as long as it retried, and none succeeded.
- **Cause:** Measured with a flight recording and the collector's log. One task of the state thread converted, filtered and serialized all groups, for 0.9 to 1.4 s of CPU time. Its
  objects and Kafka's serialization cache survived the young collections, which added pauses of 180 to 250 ms, three in a row. The [two earlier attempts](bounded-work.md) moved the task and kept the objects.
- **Fix:** Groups stay encoded. `GroupSummaries` scans a partition in steps, once for all waiting requests. A peer's reply, in the unchanged format, is only copied. `ListingEncoder` authorizes and serializes 16 groups
  in each step, into blocks that the socket takes one at a time. A listing above 4 MiB, estimated from one partition, is not gathered, since the client would get it up to nine times. `ListingMemory` bounds concurrent listings.

| One run each, on four cores with the clients | Before | After |
|---|---|---|
| Brokers declared down | 11 | 0 |
| Longest wait of a producer | 3.5 s | 0.2 s |
| Longest pause of the collector | 249 ms | 120 ms |
| `kafka-consumer-groups.sh --list` | no result | 5 s |
| `group list` | not recorded | 16 s |

- **Test:** `GroupListingTest.noTaskDecodesOrSerializesAllGroupsOfLargeListing`, `ClusterListingTest`, `GroupHandlerTest`, `AuthorizationTest`.
- **Not chosen:** A window of listings on each broker. Two brokers would wait for each other's listings, in different orders.
- **Cost:** A gathering broker reads one partition first. A response of over 1,000 groups does not report `throttle_time_ms`, although the pause applies. One task still copies the references to a partition's group IDs.
