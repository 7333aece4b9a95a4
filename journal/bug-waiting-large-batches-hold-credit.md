# Waiting large batches stalled other partitions

**Found by** an independent tester (a model), by reading; then shown in the simulator.

**Symptom.** Behind 16 batches of 2.5 MB on a link of 6 MB/s, a small batch of another partition took 3.4 s.

**Cause.** Each batch that waited for the sender reserved 1 MiB of the live window of 8 MiB.

**Fix.** A live batch reserves credit only while it is read.

**Test.** `PartialFailureTest.manyWaitingLargeBatchesDoNotStallOtherPartitions`.

**Cost.** None.
