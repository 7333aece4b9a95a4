# kafka-go returned to offset 1 after a response without records

**Found by** a model's reading of kafka-go's source. The simulator shows such a response; kafka-go itself was run neither before nor after the fix.

**Symptom.** A forced leader had copied only a part of a compacted log, which ended with a filler. A `Reader` at that filler would read the partition again, until a record was written.

**Cause.** After a response that ends at a batch boundary, the client continues after the batch of its last record, and takes offset 0 for that if there was none.

**Fix.** Up to Fetch version 10, such a response ends with the header of a truncated batch. kafka-go then keeps its position. Every client must ignore a truncated last batch, since Kafka sends those.

| Option | Result |
|---|---|
| Withhold the response | Other clients never reach the log end |
| A placeholder record | kafka-go would deliver it |

**Test.** `CompactionScenarioTest.responseWithoutRecordsEndsWithTruncatedBatchForKafkaGo`.

**Cost.** kafka-go repeats that Fetch without a pause until a record is written, as it did before.
