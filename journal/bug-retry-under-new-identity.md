# kafka-ts 1.4.0 and KafkaJS resend stored records as new ones (open)

## kafka-ts 1.4.0

**Found by** independent testers (models): one to four duplicates per run with faults, and none with 1.5.0.

**Cause.** After a `ConnectionError` of any broker, `Producer.reconnect` resets the producer ID and the sequences, and closes all connections. Each
unanswered batch is then rebuilt with a new ID, sequence 0 and new timestamps. A trace on real processes showed both duplicates of a run fail with
"Connection closed" under ID 12000000, and succeed under 12000001. 1.5.0 keeps the ID and the request.

**Why no broker can fix it.** The reset precedes InitProducerId, so that request names no earlier ID. An application that restarts and sends an equal
record causes the same requests, and its record must be stored. Deduplication across producer IDs would lose it, and a refusal would fail plain use.
A broker that is killed cannot keep its connections either.

**Test.** `ProducerSequenceTest.storesRetryUnderNewProducerIdOnce` is the expected failure.

## KafkaJS 2.2

**Found by** the same run: two records of one `send()` to three partitions were stored twice while the brokers were slow.

**Cause,** from reading `sendMessages.js`; the requests were not captured. The first error of any broker starts the retry. It includes every broker
without a response, also one whose request is still in flight. When that request succeeds, the retry takes the next sequences.

**Why no broker can fix it.** Two consecutive `send()` calls with equal records cause the same requests.

**Test.** `ProducerSequenceTest.storesRetryUnderNextSequenceOnce` is the expected failure.
