# After all producer snapshots were lost, a retry was stored twice (D7)

**Found by** an independent tester (a model), from a documented limit. Writes also stalled for 6.7 s.

**Cause.** The repair omitted the lost entries without a trace, after six attempts with backoff. A forced leader with a damaged snapshot
did so without even counting it.

**Fix.** The snapshot records the loss and the highest deleted timestamp. For an hour, a batch that may repeat a deleted one fails. Replicas
tell each other that their correction has failed, so the script's stall is 0.8 s.

**Test.** `DeletedBatchMatchTest`.

**Cost.** For that hour, every batch of the partition is compared, new producers cannot write old timestamps, and KafkaJS, kafka-python and
aiokafka producers without a retained batch fail until they are replaced. The record of the loss survives a restart from feature version 3.

The first fix lowered every bound to the broker's time, and a tester (a model) duplicated a record with a clock five minutes ahead.

**Second fix.** KafkaJS's retry of its first batch has sequence 0 and new timestamps, as a new producer's batch has, and the refusals
ended after an hour. Only the producer ID tells them apart. The manifest already had ID ranges per run, but a single one for a small
run, which spans the unissued IDs of other brokers' blocks, and none for an installed snapshot. Start snapshots now have up to 256.
The salvage writes a placeholder entry for each ID of a lost block. That is an ordinary entry, so it needs no new format, never
expires, and survives restarts and transfers from feature version 2. Three tests in `DeletedBatchMatchTest` fail without it.

It costs up to 256 ranges (about 2 KB in each manifest entry, and 8 KB of heap) per run of a log that has dropped a segment. After a loss,
an idle Java or librdkafka producer gets one failed batch however late it returns; other clients must be replaced.

**Open.** Without the IDs, two executions leave the same state: producer P stored its first batch in the lost data and retries it with new
timestamps, or P wrote only to other partitions and sends that batch for the first time. Refusing both stops every new KafkaJS producer.
The IDs are unknown for a lost segment, an earlier release's snapshot, a forced leader's damaged snapshot, and ranges that were
coalesced across more than 256 blocks of IDs. Listing them per segment needs a new manifest field.

**Third fix.** If IDs are unknown, both are refused for two minutes after the loss, which is twice KafkaJS's request timeout and longest backoff. Java, librdkafka and clients that are known to keep timestamps are exempt.
A first version refused after every loss, which needed no format, but an existing test showed that it failed new producers although the lost IDs were known. The time is now a field of feature version 5.
It costs new KafkaJS, aiokafka and sarama producers their batches to that partition in those minutes. The test is `firstBatchWithNewTimestampConflictsSoonAfterEveryCopyOfItsSegmentIsLost`.

A later retry is still stored twice (`firstBatchWithNewTimestampConflictsLongAfterEveryCopyOfItsSegmentIsLost`, expected to fail). A refusal without an end would close the partition to those clients for good.
