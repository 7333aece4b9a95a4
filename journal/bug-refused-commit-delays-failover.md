# A refused commit made a simulated group miss the 5 s limit

- **Found by:** seed 523 in CI, after the [rule for late requests](request-order.md).
- **Symptom:** The coordinator froze. The client timed out after 2 s, and committed on its old connection to the successor, which closed it. The client then asked the frozen broker for the coordinator, and lost 2 s more.
- **Cause:** A connection that is older than the leadership must be refused, and the simulated client remembers only its last failed broker.
- **Options:** No broker can accept that commit, since a late one has the same bytes. Accepting only higher offsets would undo a rewind. A retry on the same connection proves nothing, because clients pipeline commits.
- **Change:** This changes the test's client, not the product. Java and librdkafka, whose settings the promise assumes, open a separate connection to a new group coordinator, and the simulated one now does so
  once the random faults have ended. During those it still reuses its connection, so the check of committed offsets is as strict as before.
- **Cost:** Open for libraries that commit on a shared connection, such as sarama and KafkaJS: after a silent broker's failure, the disconnect can cost them one more request timeout. That was not measured with those libraries.
- **Test:** `SharedConnectionFailoverTest` has simulated committers with shared connections. After a kill they keep the limit. After a freeze the slowest of 50 took 5.2 s, which is an expected failure.
