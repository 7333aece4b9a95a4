# A KafkaJS producer stalled for good after brokers paused

- **Found by:** an independent tester, a model, with the scenario `kafkajs-pauses` of `experiments/promise-check`. Row H24.
- **Symptom:** Some of 48 producers never wrote to one broker again, and logged "Timeout while acquiring lock" every 65 s.
- **Cause:** The [confusion of two brokers](bug-empty-produce.md) in KafkaJS 2.2. If it changes a broker object's ID during a Produce, the producer has taken the lock of the old ID and releases that of
  the new one. Nothing releases the first. A probe in the client logged `lockedId=3 id=0` for exactly the producer that stalled.
  The confusion needs `removeBroker` during a Metadata request, and only a FIN calls that: a reset is another error class. The watchdog of a paused broker sent a FIN.
- **Fix:** A connection gets `SO_LINGER` 0 at its first Produce if the client resembles KafkaJS. A close, a kill and the watchdog then send only a reset.

| One run each, on four shared cores | Sends failed by a FIN | Confused brokers | Longest stall |
|---|---|---|---|
| Before | 1,009 | 2 | Permanent, for one producer |
| Reset from the first executed Produce | 32 | 0 | 27 s |
| Also from a refused first Produce | 12 | 0 | 18 s |
| Kafka, where a pause closes no connection | 0 | 0 | 13 s |

The remaining stalls are the client's exponential backoff, up to 30 s. The earlier 12 to 18 stalled producers did not repeat, so the counts of FINs are the better evidence.

- **What remains:** A connection that has carried no Produce yet still gets a FIN, as does one through a proxy that turns resets into FINs. No broker can release the client's lock afterwards.
- **Cost:** A reset is not retransmitted, so if the network drops a frozen broker's, the producer waits for its request timeout. A close discards responses that the kernel has not sent.
- **Not built:** Resets for KafkaJS's consumers, which by their source refresh Metadata only after a FIN.
- **Tests:** `ProduceTest.endsOnlyConnectionsOfKafkaJsProducersWithReset`, `DeposedBrokerTest`, `KafkaListenerTest`, `FrozenConnectionsTest`.

The reset then [truncated large responses](bug-reset-truncates-response.md).
