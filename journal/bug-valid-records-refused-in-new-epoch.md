# Valid records were refused in a new producer epoch (N7)

**Found by** independent testers (models), with librdkafka.

| Symptom | Cause | Fix |
|---|---|---|
| After a topic's recreation, one oversized record failed 46 with constant timestamps | The gap at the topic's start was found again in every epoch, and partitions restarted each other's counts | The search ends at the last stored sequence 0, and a gap counts for eight producer epochs, which all partitions share |
| After 32,768 failures every record failed | The epoch wrapped to 0, which counted as stale | An epoch over 1,024 away is a new one, once its batch is repeated. Comparing modulo 2^15 would refuse producers that were idle for half the range |

**Tests.** `ProducerSequenceTest.boundsFailuresOfPossiblyRenumberedBatchesAcrossElections` and `continuesAfterProducerEpochWraps`.

**Cost.** Up to eight valid batches still fail in the first case. In the second, a partition that was idle for almost the whole range can fail up to 1,024
(`RetryEvidenceTest.continuesOnIdlePartitionAfterProducerEpochWraps`, expected to fail).
