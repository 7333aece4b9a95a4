# kafka-go panicked on a compacted topic

- **Found by:** an independent tester, a model (`kafka-go-panics-on-compacted-topic`).
- **Symptom:** After three updates of one key and a compaction, every consumer ended with `panic: markRead: negative count`.
- **Cause:** kafka-go skips one batch without records, and parses what follows a second one as a record. A log keeps the headers of each producer's last 16 batches, where Kafka keeps one.
- **Fix:** A Fetch response has only the last of consecutive batches without records (`EmptyBatches`). That one still moves a consumer past all of them. The rule applies to every client, since kafka-go sends no name.
- **Cost:** One pass over the batch headers of each read from disk or the bucket, and a copy if a batch is omitted. It was not measured. Reads straight from the cache are unchanged.
- **Remains, by reading:** A response with no record at all makes kafka-go continue at offset 1. Compaction keeps the last record below its horizon, so that needs a forced election or a restore
  that has removed this record, and no later write. It was not reproduced. Withholding such a response would keep other clients from reaching the end.
- **Test:** `CompactionScenarioTest.consumerGetsOnlyLastOfConsecutiveBatchesWithoutRecords`.
