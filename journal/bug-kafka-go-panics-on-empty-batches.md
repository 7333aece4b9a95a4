# kafka-go panicked on a compacted topic

- **Found by:** an independent tester, a model (`kafka-go-panics-on-compacted-topic`).
- **Symptom:** After three updates of one key and a compaction, every consumer ended with `panic: markRead: negative count`.
- **Cause:** kafka-go skips one batch without records, and parses what follows a second one as a record. A log keeps the headers of each producer's last 16 batches, where Kafka keeps one.
- **Fix:** A Fetch response has only the last of consecutive batches without records (`EmptyBatches`). That one still moves a consumer past all of them. The rule applies to every client, since kafka-go sends no name.
- **Cost:** One pass over the batch headers of each read from disk or the bucket, and a copy if a batch is omitted. It was not measured. Reads straight from the cache are unchanged.
- **Related:** [a response without any record](bug-kafka-go-rewinds-without-records.md).
- **Test:** `CompactionScenarioTest.consumerGetsOnlyLastOfConsecutiveBatchesWithoutRecords`.
