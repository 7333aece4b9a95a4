# librdkafka waits at a former coordinator that reaches no other broker

- **Found by:** an independent tester, a model (`librdkafka-waits-at-former-coordinator`).
- **Symptom:** A consumer with `assign()` got its first record after up to 19 s, although its group had a healthy coordinator.
- **Cause:** The forwarded OffsetFetch waits over 5 s. The client times out and reconnects at once, and it looks the coordinator up only when it notices that the connection is down.
- **Failed fix:** 366c8f68 gave the call 0.8 s, and then forwarded nothing to that broker for 5 s. The wait fell from 2.1 to 11.6 s to 0.9 to 1.6 s.
  But a second tester showed (`librdkafka-stalls-after-forwarded-offset-fetch`) that a coordinator's pause of 0.86 s then stopped consumers for good:
  librdkafka does not ask again after a disconnect if its assignment has changed meanwhile. That is worse, so the fix was undone.
- **Untried:** Answer a connection that has committed offsets with the retriable response instead of a disconnect.
- **Test:** `OffsetFetchForwardingTest`, expected to fail.
