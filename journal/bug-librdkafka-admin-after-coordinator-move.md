# A librdkafka admin client crashes or keeps failing after a coordinator move

**Found by** an independent tester (a model), with confluent-kafka 2.14.0 (librdkafka 2.14.1).

**Symptom.** Long-lived clients read a group's offsets once a second, while `broker drain` moved its coordinator. Each cell is 3 of 3 processes.

| Call | 0.3.2 | 0.3.3 |
|---|---|---|
| `list_consumer_group_offsets` without partitions | SIGSEGV | SIGSEGV |
| The same with partitions | SIGSEGV | `_TRANSPORT` for the 25 s observed |
| `Consumer.committed` | One error | No error |

On 0.3.3, no call failed without the drain, and a new admin client succeeded after it.

**Cause.** Two defects of the client:

- After NOT_COORDINATOR, `rd_kafka_handle_OffsetFetch` passes the client's consumer group to `rd_kafka_cgrp_op`, and an admin client has none. gdb shows
  the crash there with `rkcg=0x0`, as in [librdkafka issue 5040](https://github.com/confluentinc/librdkafka/issues/5040).
  The source of 2.17.0-RC1 has a null check, and that of 2.16.0 does not. Neither was run.
- By its source, a failed admin request does not evict the cached coordinator, and each use postpones the entry's expiry. The client therefore keeps asking
  the former coordinator, which [disconnects it](bug-librdkafka-offset-fetch-not-retried.md) if it names partitions.

**Fix.** The former coordinator forwards the request (`OffsetFetchForwarder`), so the stale cache does no harm. If no coordinator answers, it
disconnects the client, also for a request without partitions.

The plan was to delete the disconnect, and to answer COORDINATOR_LOAD_IN_PROGRESS instead. That was not built: a broker that cannot forward, as during an
upgrade or behind a cut link, would keep a consumer retrying there, whereas a disconnect makes it look up the coordinator.

**Test.** `OffsetFetchForwardingTest`, `GroupHandlerTest.withholdsNotCoordinatorFromLibrdkafkaThatFetchesAllOffsets`.
