# librdkafka waits at a former coordinator that reaches no other broker

- **Found by:** an independent tester, a model (`librdkafka-waits-at-former-coordinator`).
- **Symptom:** A consumer with `assign()` got its first record after up to 19 s, although its group had a healthy coordinator.
- **Cause:** The forwarded OffsetFetch waits over 5 s. The client times out and reconnects at once, and it looks the coordinator up only when it notices that the connection is down.
- **Failed fix:** 366c8f68 gave the call 0.8 s, and then forwarded nothing to that broker for 5 s. The wait fell from 2.1 to 11.6 s to 0.9 to 1.6 s.
  But a second tester showed (`librdkafka-stalls-after-forwarded-offset-fetch`) that a coordinator's pause of 0.86 s then stopped consumers for good:
  librdkafka does not ask again after a disconnect if its assignment has changed meanwhile. That is worse, so the fix was undone.
- **Not built:** `NOT_COORDINATOR` without a disconnect for a connection that has committed offsets. An admin client commits too, and crashes on that error.
- **Second failed fix (45f9e4fd):** The client waits at most 2 s, by when a failed coordinator is normally replaced, and not at all while an earlier call is overdue. It then gets `COORDINATOR_LOAD_IN_PROGRESS` with
  unstable partitions, which it repeats also after an assignment change, and only then the disconnect. The first record came after 2.1 s in four runs, with default and recommended timeouts.
  The second tester's script passes with pauses of 0.86 and 2.5 s.
  But a third tester stopped 7 of 12 consumers for good with an outage of 2.5 s between two brokers (`librdkafka-stalls-after-outage-between-coordinators`): the response makes the client ask again at once,
  and the disconnect fails that request. That is worse too, so it was undone.
- **Left to try:** The retriable response without any disconnect until the call has failed.
- **Test:** `OffsetFetchForwardingTest`, expected to fail.
