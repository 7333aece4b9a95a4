# `retention.bytes=0` deleted the last batch

**Found by** an independent tester (a model): `tiering/retention-bytes-zero-deletes-last-batch`.

**Symptom.** The log became empty, although the manual says that the last batch always stays.

**Cause.** The mark at the high watermark is followed by 0 bytes, which satisfied the limit. The simulator's checker had the same comparison, and no seed drew 0.

**Fix.** `RetentionTask` applies at least 1 byte, for the local log and the bucket.

**Test.** `RetentionHazardsTest.sizeLimitOfZeroKeepsTheLastBatch`. Seeds draw the limit 0, the checker is stricter, and `R11_SIZE_LIMIT_OF_ZERO_KEEPS_NOTHING` fails 2 of 60 seeds.

**Cost.** None.
