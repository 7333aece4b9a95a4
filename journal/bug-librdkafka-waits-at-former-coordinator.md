# librdkafka waited at a former coordinator that reached no other broker

- **Found by:** an independent tester, a model (`librdkafka-waits-at-former-coordinator`).
- **Symptom:** A consumer with `assign()` got its first record after up to 19 s, although its group had a healthy coordinator.
- **Cause:** The forwarded OffsetFetch waited over 5 s. The client timed out and reconnected at once, and it looks the coordinator up only when it notices that the connection is down.
- **Fix:** The call times out after 0.8 s, which leaves 0.3 s for a relay. Nothing is then forwarded to that broker for 5 s, unless its reply arrives. The next disconnect is therefore immediate, and the client's backoff lets it notice.
- **Result:** 0.9 to 1.6 s in five runs, one with default timeouts. The tester had 2.1 to 11.6 s.
- **Cost:** If a coordinator takes over 0.8 s, a client at another broker is disconnected, and an admin client's call fails.
- **Test:** `OffsetFetchForwardingTest`.
