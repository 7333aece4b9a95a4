# A renumbered retry with a timestamp over an hour ahead was stored twice

**Found by** an independent tester (a model), by reading; a unit test then showed it. It takes a raised `message.timestamp.after.max.ms`, and an
original that was deleted before feature version 3.

**Cause.** The log stored no bound of those timestamps, and estimated one from the default limit instead of the topic's.

**Fix.** The leader passes the topic's limit to the log, which raises the estimate. The estimate still ends once a dropped segment has a
timestamp above its default value, and does not know of a limit that was lowered again; feature version 2 stores neither.

**Test.** `DeletedBatchMatchTest.renumberedBatchConflictsIfTheTopicAllowsTimestampsFarAhead`.

**Cost.** On such a topic, a new producer epoch fails for as long as the limit, instead of an hour.

**Open.** The estimate also refuses valid records. A tester (a model) showed that one oversized record stops a librdkafka producer for up to
an hour after an upgrade, even a finalized one, if retention has deleted its batches. An exact bound for the later batches was considered. It
needs a new stored field, and does not cover the producer's earlier batches, which can be unanswered at a former leader and can have had any
timestamp up to the estimate. `newEpochContinuesSoonAfterAnUpgrade` is the expected failure.

librdkafka drains a partition's requests before it writes to a new leader, so ten later batches in any leader epoch almost prove that it had its
answers. That rule was not adopted: `rd_kafka_msgbatch_handle_Produce_result` lowers the in-flight count before it requeues a failed batch, so the
new leader's thread can send later ones in between.
