# A compacted topic's refusal did not name the records without a key

- **Found by:** test 0011 of librdkafka's [suite](kafka-applications.md). Row R17.
- **Symptom:** Every record of the batch failed with `INVALID_RECORD`, so an application could not tell which ones to send again. Kafka refuses the whole batch too, but lists the invalid records.
- **Fix:** The validation notes the records that differ from the first in having a key, and the response lists those without one. A uniform batch, as in the main job, costs one comparison for each record and no allocation.
- **Clients:** Java, librdkafka and kafka-python each reported the two keyless records of a mixed batch as invalid, and continued. The entries carry no text, to keep the response small, so librdkafka shows its generic one.
- **What remains:** Batches above 16,384 records, and refusals for timestamps or sizes, list nothing. Test 0011 itself was not run again.
- **Test:** `ProduceTest.namesRecordsWithoutKeyInBatchOfCompactedTopic`.
