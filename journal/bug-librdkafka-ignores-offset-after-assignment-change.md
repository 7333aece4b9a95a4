# librdkafka ignored its committed offset, or stopped asking for offsets

- **Found by:** an independent tester, a model (`librdkafka-skips-records-after-pending-offsets`). The second symptom was its untried lead, and `librdkafka-stops-querying-offsets` confirmed it.
- **Symptoms:** A consumer's assignment changed while its OffsetFetch got a temporary error. After `UNSTABLE_OFFSET_COMMIT` it applied `auto.offset.reset`, and skipped or repeated records; Kafka 4.4 fails too.
  After `COORDINATOR_LOAD_IN_PROGRESS` it read neither those partitions nor the new one.
- **Cause:** After such a change, `rdkafka_assignment.c` retries no request. It queues a partition with `UNSTABLE_OFFSET_COMMIT` again at the response's offset, and -1 means that there is none. A group's error
  lists no partitions, so they stay in the client's list of queries, which blocks every later query.
- **Fix:** `OffsetFetchRetries` sends offset -1000, the client's constant for "the committed offset", with that error, also for hidden topics. A group's temporary error lists every requested partition in that way.
  A connection that has sent a member's request gets `NOT_COORDINATOR` in that form instead of a disconnect, which the client would not retry either. It applies to every software name that can be a binding's.
- **Checked in the source:** 1.4.4 and 1.5.3 do not know the error. 1.6.0 reports it and leaves the partition unread. 1.9.2, 2.3.0 and 2.14.1 have the faulty branch, and copy any offset but -1. Only 2.14.1 was run.
  The other errors of a partition (`UNKNOWN_LEADER_EPOCH`, `TOPIC_AUTHORIZATION_FAILED`) are reported, and start no read.
- **Rejected:** Replacing the group's error with the partitions'. An admin client's call would then succeed, and an application that ignores a partition's error would see no offset.
  `NOT_COORDINATOR` for a connection that is not known to be a member's: librdkafka 2.14's admin client crashes on it.
- **Cost:** With `require_stable_offsets`, an admin client shows -1000 instead of -1001 beside the error.
- **Remains:** If the connection fails during the request and the assignment has changed, the client reports "Failed to fetch committed offsets" and stalls, by its source. There is no response to change.
  A consumer with `assign()` also gets that disconnect from a former coordinator that cannot forward.
- **Test:** `OffsetFetchRetriesTest`.
