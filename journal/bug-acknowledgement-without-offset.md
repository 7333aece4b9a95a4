# librdkafka reported delivered records with offset -1 (L3, T1)

**Found by** `ProducerErrorTest`, which was then changed to accept it. An independent tester (a model) found the cause.

**Cause.** When a follower disconnects, pending batches get a retriable error, and the next one in flight can succeed. librdkafka then
reports the earlier ones as delivered, without offsets. Nothing was lost.

**Fix.** `RetryOrder` gives the up to four batches behind a retriable error one too. Keeping the pending batches waiting instead would
delay failovers. Errors of validation, such as a wrong CRC, are not covered.

**Tests.** `ProducerSequenceTest.acknowledgesNoBatchWhileItsPredecessorAwaitsRetry` and `acknowledgesPipelinedBatchesInOrder`.
`ProducerErrorTest` requires exact offsets again.

**Cost.** Up to four more retries per producer and error, and a map lookup per batch for 30 s after any retriable error.

## The fix provoked it after leadership returned

**Found by** an independent tester (a model): 2 to 4 records per producer had no offset, in 4 of 6 runs of 0.3.0 and 0.3.1. Each was stored once,
and no reported offset was wrong.

**Cause.** librdkafka's debug log showed four `NOT_ENOUGH_REPLICAS_AFTER_APPEND`, one success, and then `rd_kafka_dr_implicit_ack`. A broker
had refused a batch during a leader move, the client had retried it elsewhere, and leadership returned within 30 s. `RetryOrder` still awaited
that retry, so it failed four of the next five batches and then reached its limit.

**Fix.** Only a batch that continues the connection's sequences inherits an error. If the producer sent nothing new elsewhere, the old error still
applies, so librdkafka, which always retries, has no limit of four. Reading showed two more ways to end the errors early, which are closed: the
30 s now count from the last error, and a commit that completes after a later batch's refusal no longer counts as its retry.

**Tests.** `RetryOrderTest`. On real processes, 3 of 10 producers lacked offsets before the fix, and none after it.

**Cost.** One counter increment per batch. A librdkafka client whose `client.software.name` is not recognized keeps the limit.

## Open: the client misses an acknowledgement

**Found by** an independent tester (a model): two records after two kills and a pause, and ten with `socket.max.fails=0`.

**Cause.** Batch N is stored, but librdkafka 2.14.1 does not read its response, and N + 1 succeeds before the retry of N.

- After a leader change, the thread of the former leader lowers the in-flight count before it requeues N
  (`rd_kafka_msgbatch_handle_Produce_result`), and that of the new leader sends N + 1 in between. To reproduce it, drop a leader's responses,
  drain it, let the client refresh its metadata, and kill it: 7 of 66 such batches had no offset, and the debug log shows that order. The
  tester's first history fits this cause, but has no debug log.
- With `socket.max.fails=0`, N times out without a disconnect, and the client discards its late response: 6 of 6 batches.

A broker receives the same requests from a client that has read the response, so it can only refuse both.

**Failed attempt.** A new leader refused once each batch whose predecessor was stored in an earlier leader epoch. None of 60 batches then
lacked an offset after a leader change. But every such change cost each producer a retry and 100 ms, and with `retries=1`, 16 of 120 records
failed, against none without it. The timeout case was unchanged; it would need a refusal of every pipelined batch.

**Test.** `RetryOrderTest.acknowledgesNoBatchBehindAResponseThatWasLostWithTheFormerLeader`, expected to fail.
