# After all producer snapshots were lost, a retry was stored twice (D7)

**Found by** an independent tester (a model), from a documented limit. Writes also stalled for 6.7 s.

**Cause.** The repair omitted the lost entries without a trace, after six attempts with backoff. A forced leader with a damaged snapshot
did so without even counting it.

**Fix.** The snapshot records the loss and the highest deleted timestamp. For an hour, a batch that may repeat a deleted one fails. Replicas
tell each other that their correction has failed, so the script's stall is 0.8 s.

**Test.** `DeletedBatchMatchTest`.

**Cost.** For that hour, every batch of the partition is compared, new producers cannot write old timestamps, and KafkaJS, kafka-python and
aiokafka producers without a retained batch fail until they are replaced. The record of the loss survives a restart from feature version 3.

**Open.** KafkaJS's retry of its first batch has sequence 0 and new timestamps, as a new producer's batch has. Only refusing all new
producers would exclude it (`firstBatchWithNewTimestampConflictsAfterEverySnapshotIsLost`, expected to fail). For the same reason the
refusals end after an hour. Before feature version 3 a restart forgets the loss, and an estimated bound is lowered to the broker's time.
The first fix lowered every bound, and a tester (a model) duplicated a record with a clock five minutes ahead.
