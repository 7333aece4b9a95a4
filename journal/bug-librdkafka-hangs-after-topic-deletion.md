# librdkafka's transactional producers hung after a topic's deletion

- **Found by:** an independent tester, a model (`librdkafka-producers-hang-after-undeletion`).
- **Symptom:** 2 to 5 of 6 producers kept records without a delivery report, beyond `message.timeout.ms` and the undeletion. Flush, commit and abort all timed out.
- **Cause:** Metadata makes the client remove the topic's partitions and fail their queued records. A batch whose retriable error arrives afterwards is queued in a removed partition, which nothing
  serves. In the debug log, a producer's five stuck records were exactly the five batches answered 3 ms after the removal. On Kafka, with a recreation in place of the undeletion, 4 of the 6 hung too.
- **Fix:** A transactional batch of librdkafka gets `INVALID_TOPIC_EXCEPTION` once a refreshed image lacks its topic. The application aborts and continues.
  No producer hung in three runs. In one that aborted and read everything back, 1,840 committed transactions were complete and the 5 aborted ones invisible.

| Option, not built | Obstacle |
|---|---|
| Answer waiting Produce requests before Metadata omits the topic | They are on other connections and brokers, or still on their way |
| Decide without a refresh | A leader can learn of a recreated topic later than the client |
| The same error outside transactions | The client then begins a new epoch and renumbers its retries for other topics, which can duplicate them |

- **Cost:** A producer that has known the topic for under 30 s used to retry until an undeletion, and must now abort.
- **What remains:** By its source, a producer without transactions has the same race; none of 6 hung in any run. So does a transaction whose coordinator does not answer during the deletion.
- **Tests:** `TransactionRefusalTest.batchForDeletedTopic*` and `batchOfLibrdkafkaStaysRetriable*`.
