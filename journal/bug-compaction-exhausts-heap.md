# Compaction of small LZ4 batches exhausted every heap

**Found by** an independent tester, a model.

**Symptom.** A compacted topic had 1,000 partitions with one record each, in LZ4 frames that declare blocks of 4 MiB. All brokers ran out of heap, and again after each restart.

**Cause.** Each pass cached its own decoder buffers, and stayed reachable until a checkpoint. Every other reader of records allocated a whole block for each batch.

**Fix.** The buffers belong to the thread, inside `RecordCursor`, so no caller can keep one. A pass drops its key map and producer table when its work ends, and at most 1,024 passes wait for a checkpoint.

**Test.** `CompactionLimitsTest.passesShareTheBuffersOfACodec`.

**Cost.** A thread that has decoded such frames keeps up to 11 MiB.

**Options.** One cursor for the compaction worker would have left `cluster verify`, lookups by time and the comparison of retries clearing 4 MiB for each batch. A buffer that fits the data does not work: Kafka's decoder requires the declared size.
