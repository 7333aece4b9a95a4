# Compaction grew a batch beyond what followers accept

**Found by** an independent tester, a model.

**Symptom.** A zstd batch of 3.3 MB with 21 nearly equal documents lost one record, and became 67.1 MB. A restarted follower refused it forever, and each time closed the connection that other partitions share.

**Cause.** The producer's window was larger than that of the codec's default level. Nothing checked the result. The remainder of a retried batch, and of a partly deleted one, was built in the same way.

**Fix.** `BatchRewriter` builds all three. If the default level more than doubles the batch, it repeats the work with the codec's largest window. It never returns more than 60 MiB. Followers accept 128 MiB, for the batches that 0.4.0 has written.

**Test.** `CompactionLimitsTest.batchOfEqualDocumentsKeepsAboutItsSize`, `BatchAssemblerTest`.

**Cost.** `storage` calls zstd-jni and snappy-java itself, since Kafka's API sets no window. A decoder of such a zstd batch reserves a window of 128 MiB, of which it touches only the size of the records.

**Options.** Splitting the batch, as the finding suggests, is unsafe: replicas compact independently, and every offset at which two logs meet must be a boundary in both. Keeping the batch whole and continuing is unsafe too: its superseded record would outlive the tombstone. So a pass that cannot stay within the limit fails, which keeps all tombstones.
