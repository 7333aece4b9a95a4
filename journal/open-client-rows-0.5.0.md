# Client rows that stay open

Each case ran on epochlog and on Kafka 4.4, and the most promising workaround was built: `experiments/client-workarounds` has the script and the patch. Each result is from one run on three brokers and shared cores.
H25 was [fixed](bug-librdkafka-stays-at-former-leader.md) in this way. Where Kafka does better below, it lacks the protection that causes the issue.

| Row | epochlog | Kafka | Workaround | Its gain | Why it was rejected |
|---|---|---|---|---|---|
| R8: aiokafka lists groups after a restart | Two listings fail | 12 groups | `gather-listings`: fetch the moved groups instead of refusing | 12 groups | The same rule gave librdkafka 36 entries for 12 groups. By reading, it repeats groups for any client that asks the previous coordinator first |
| R9: librdkafka lists groups through a proxy | `NOT_COORDINATOR` | 12 groups | `match-client-id`: ignore the address | Its test passes | Another host's listing makes a partial one succeed with no group (`GroupListingTest.listingOfAnotherHost*`) |
| R10: KafkaJS cannot reach the lowest broker | 0 of 12 calls succeed | 10 of 12 | `name-self`: name the answering broker as the controller | 12 of 12 | A delayed setting replaced a later, acknowledged one in 2 of 3 attempts. Kafka did so in 2 of 3, and epochlog in none |
| R11: Java changes a setting again | At most 40 ms | 41 ms | `delay-changes`: execute a conflicting change if its connection stays open for 2 s | No reconnection in its test; 74 ms on three brokers | Delayed deletions remove later records and topics, and a delayed setting wins (5 tests of `DelayedAdminRequestTest`) |
| R12: two librdkafka clients alternate | 1 of 4 calls gets `NOT_CONTROLLER` | None | The same | None fails | The same |
| R13: epoch 0 in a topic of an earlier release | Refused, in its test | Accepted, also in a recreated topic | `accept-epoch-zero` | Its test passes | A position in the deleted topic is accepted, and skips records (`CommittedOffsetsTest.refusesPositionInDeletedTopicOfSameName`) |
| R18: 200 producers write one key | 18,981 bytes | 152 bytes, with an expiry of 5 s | `expire-producers`: a pass drops the headers of idle producers | Its test passes; 15,242 bytes on real brokers, not examined | A retry is no longer recognized as stored (6 cases of `CompactedRetryTest`). An age limit only postpones that, and P4 has none |
| T9: a leave is lost with a silent coordinator | 48 s | 50 s | `short-session`: 10 s for loaded members | 13 s | A live Java member's partition had two owners for 18 s. On Kafka it had none |
| H30: [librdkafka cannot reconstruct a batch](bug-librdkafka-cannot-reconstruct-batch.md) | 8 of 8 producers fail | 8 of 8 | `uncounted-refusal`: `NOT_LEADER_OR_FOLLOWER` in place of `NOT_ENOUGH_REPLICAS` | None fails in 15 s | By its source, the client then never backs off further, and refreshes Metadata at each retry. Errors after an append still count, and full disks, where it was first seen, already get that error |
| H32: KafkaJS's session of 6 s expires across a recreation | Stalls of 7, 20, 13 and 25 s | 7, 7, 7 and 34 s | `reuse-member-id`: a join without an ID gets its connection's last one | 1 to 2 s | By construction, two members that share a connection become one, and both own its partitions. KafkaJS sends no name that would tell it from such a client |

**H32's cause.** KafkaJS's fetchers join concurrently, and one discards the member ID that another has just got. Each abandoned member delays the rebalance by a session timeout, which is 30 s by default.
Its other half, Java's "No current assignment", did not show on either system when 12 members were paused beyond their session timeout four times. It has no test.

| Row | Expected failure |
|---|---|
| R8, R9 | `GroupListingTest` |
| R10 | `MetadataResponseTest` |
| R11, R12 | `DelayedAdminRequestTest`, `ChangeOrderTest` |
| R13, T9 | `KnownGroupIssuesTest` |
| R18 | `CompactedRetryTest` |
| H30 | `KnownClientIssuesTest` |
| H32 | `AbandonedMemberTest` |
