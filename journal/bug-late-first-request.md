# A late commit counted as new if it completed its connection's handshake

- **Found by:** an independent tester, a model, in the first version of the [rule for late requests](request-order.md).
- **Symptom:** With the packets after the SYN-ACK lost for 5 s, a kafka-python group returned from offset 1,000 to 100.
- **Cause:** The rule dated a connection from its accept. kafka-python and KafkaJS send a request at once, and its retransmission completed the handshake.
- **Fix:** At the accept, `TCP_INFO` gives the number of repeated SYN-ACKs, which bounds the handshake. Unless ApiVersions comes first, the connection counts as that much older.
- **Test:** `LateRequestScenarioTest.firstRequestCountsAsOldAsItsSlowHandshakeUnlessApiVersionsPrecedesIt`. Only the tester's script covers the reading of `TCP_INFO`.
- **Cost:** One system call per connection. Open with `network.transport=nio` and with SYN cookies, which leave no count.
