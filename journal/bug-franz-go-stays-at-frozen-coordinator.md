# franz-go stays at a frozen or isolated coordinator (open)

- **Found by:** an independent tester, a model (`franz-go-stays-at-frozen-coordinator`).
- **Symptom:** A transactional producer stalled for the whole outage, and its open transaction blocked `read_committed` consumers. No record was wrong. With a freeze, Kafka stalls too.
- **Cause:** franz-go forgets a coordinator only after a failed connection attempt or `NOT_COORDINATOR`. The watchdog and an isolated broker let the kernel complete the handshake, and reset the connection afterwards.
- **Test:** `FrozenConnectionsTest`, which is expected to fail.

No option was built:

| Option | Obstacle |
|---|---|
| The watchdog calls `shutdown` on the listener, and `listen` when the broker resumes | If the watchdog ends in between, the broker accepts no client for good. The broker would need its own `listen` in all three transports, and their accept loops must survive the interval. This is the most promising one, and would serve an isolated broker too |
| A socket filter drops each SYN | Every client then waits for its connection timeout, 10 s by default, where it now leaves at once |
| Answer `NOT_COORDINATOR` | The watchdog has no TLS, SASL or protocol code. An isolated broker could, but must then serve ApiVersions and authentication, and refuse every other API separately |
| Bind the listener to an interface index that does not exist, which leaves the accept loops alone | Tried on a plain socket: connections are refused, as franz-go needs. But without a capability, the call that undoes it fails with `EPERM`, so the port would stay closed |
