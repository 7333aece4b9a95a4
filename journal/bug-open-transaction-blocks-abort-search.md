# An open transaction blocked reads of earlier records in a compacted partition

- **Found by:** a model that wrote a simulator test for KafkaJS's busy loop, whose set-up waited for a compaction pass in vain. It was not run on real processes.
- **Symptom:** A `read_committed` Fetch below the last stable offset gets `KAFKA_STORAGE_ERROR`, and each compaction pass is canceled. By reading, the next checkpoint or the end of the open transaction resolves it. Nothing is lost.
- **Trigger:** A checkpoint ends between a transaction's batch and its marker, the compaction point passes that batch, and another producer begins a transaction before the marker. The point spares recent records,
  so this needs a low `max.compaction.lag.ms`, `segment.ms` or `segment.bytes`.
- **Cause:** `AbortSearch.continueSearch` visits the cached events with a `readCount` of 0, which `applyEvent` takes for the searched batches. The later transaction then counts as undecided.
- **Fix:** That visit counts as a read.
- **Test:** `CompactedOpenTransactionTest.fetchSucceedsIfCheckpointSeparatesBatchFromItsMarker`.
