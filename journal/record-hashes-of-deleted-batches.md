# Record hashes of deleted batches (not built)

**Problem.** After a failed batch, a producer whose timestamps do not advance keeps getting `INVALID_RECORD` if retention has deleted batches that it may
renumber (`newEpochContinuesWithTheTimestampOfDeletedRecords`). The options were compared by reading the code; none was measured.

| Option | Outcome |
|---|---|
| Compare with the existing `BatchDigest` | Sound only for a batch of one record: librdkafka can renumber any part of a batch. The entry also lists only five batches, so it would pass that test and help only a producer with at most five in its epoch. |
| Also a hash of the last record | A renumbered batch can have neither the first nor the last record. |
| Stop failing after some epochs | A client can begin an epoch without having had the answer, so no count proves that it has dropped the stored records. |
| A hash of every record of the `RetryWindow`, as compaction keeps | Sound. It needs a file beside the producer snapshot, whose entries must fit a block; its transfer to rebuilt replicas and its repair; and reads of up to 173 batches per producer at each drop. |

The last is the fix. KafkaJS's partly equal batches and lost producer state would remain refusals, because no stored evidence decides them.
