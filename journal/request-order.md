# One rule for late requests

**Problem.** TCP delivers a request after its client has timed out, retried elsewhere and continued. Three guards each covered some APIs, by comparing the open times of connections or by waiting for
a disconnect. Commits, joins and InitProducerId had none, and one outage of 3.4 s broke each of them.

**Decision.** `RequestOrder` executes a request only if no other connection has changed its key since the request can first have been sent. A Python model of the rule found no counterexample
in 20,000 seeds, and one for comparing open times and for waiting for a disconnect. `OrderRules` forces an entry for every API. The [manual](../docs/internals/client-connections.md#late-requests) has the keys.

## Where the implementation differs from the model

| Planned | Built | Reason |
|---|---|---|
| A stamp per offset, up to 28 bytes | Hashed keys in one LRU table per broker, 5% of `group.offsets.max.bytes`. A member's commit touches keys per member and topic only | Offsets take 6.5 bytes each, and three brokers hold 69 million |
| A stamp holds the last change | Also the last change by another connection | A key can then be stamped without a check, and an own change never hides a foreign one |
| A stale request with an equal value passes | Left out at brokers | It saves one reconnection, and makes the other connection stale |
| TxnOffsetCommit checks each offset | It checks its producer's key | A pool of producers, as in Spring, would reconnect for every transaction. An abandoned one is either repeated or aborted |
| Every key counts as changed at a leadership's start | Not if the log is empty | The first FindCoordinator creates the offsets topic, so each first client would be refused |
| Every refusal closes the connection | Java, librdkafka and kafka-python get an error for some transactional requests, and their retry on the same connection renews its bound | By its source, librdkafka doubles its reconnect backoff up to 10 s, and a refusal follows every abort. kafka-python hangs after a disconnect. The model lacks this clause |

## What real clients showed

`RefusedRequestTest` runs Java 4.4 and 3.9, librdkafka 2.14, kafka-python 2.3, aiokafka 0.10 and KafkaJS 2.2. No Go client was run.

- Wrong guess: closing is safe for kafka-python. After any disconnect, its `await_ready` reports that broker as failed without reconnecting. Its transactional producer then drops the request
  and hangs, and its admin client fails every later call. With its own `client.id` it is unnamed, like KafkaJS; its correlation IDs, which start at 1, tell them apart.
- It still hangs if a TxnOffsetCommit meets pending offsets on a connection that is older than the leadership, as in 0.4.0. Any error crashes it there.
- Two more wrong guesses became [regressions](bug-refusal-after-abort-stops-producer.md).

## Costs

The longest time between two committed transactions of one producer, each with a record and an offset, after a broker's kill. Default client settings, three brokers and the clients on four cores,
three runs of each release in turn:

| Client | Samples | 0.4.0 | With the rule |
|---|---|---|---|
| Java 4.4 | 6 | 0.27 to 0.54 s | 0.23 to 0.51 s |
| Java 3.9 | 6 | 0.27 to 0.57 s | 0.27 to 0.60 s |
| KafkaJS | 6 | 0.55 to 1.88 s; one stuck after an EndTxn in flight | 0.62 to 1.63 s |
| aiokafka | 6 | 0.27 to 0.42 s; twice 5.2 s | 0.25 to 0.45 s; twice 5.2 s |
| librdkafka, beside those | 6 | 0.24 to 2.74 s | 0.23 to 4.14 s |
| librdkafka, eight producers | 72 | 0.23 to 1.15 s | 0.23 to 1.35 s, and once 3.88 s |

The window ended after 5.2 s, so those aiokafka producers had not resumed on either release; that was not examined. librdkafka pays about 0.5 s when its TxnOffsetCommit is refused.
Its two outliers are unexplained; they exceed other samples by multiples of `OffsetCommitStalls`' 1.5 s. A silent machine was not measured.

After an abort of protocol 1, the next Produce is refused once, which costs 0.1 to 0.4 s. Two consumers that commit the same partition without being members refuse each other's
commits in turn. KafkaJS took over 5 s for 2 of 8 member commits that alternated with transactional commits of the same offsets, in an independent tester's run.
A KafkaJS connection that is reopened after exactly one request is taken for kafka-python's, and then gets neither the EndTxn exception nor the refusal of TxnOffsetCommit after an abort.

In a loop over 5,000 connections, the checks and stamps of a commit of ten partitions take 0.6 to 0.7 µs of CPU time for a member, and 2 to 3.4 µs otherwise.
A Produce outside a transaction gains a few field checks, which were not measured.

## Verdicts

| Row | Verdict |
|---|---|
| L1, late DeleteGroups or OffsetDelete | Fixed |
| L6, late Produce or TxnOffsetCommit | Fixed after an abort, [except for KafkaJS](bug-refusal-after-abort-loses-kafkajs-records.md). Open after a commit that ignored a failed send: refusing there would cost every transaction a retry |
| L7, a multiplexing proxy | No fix exists: the broker sees one connection for the abandoned request and its successors, and the bytes are those of a current request |
| New: EndTxn version 1 of an unnamed client that is not KafkaJS, sent to a broker that becomes the coordinator later | Open. Refusing it stops KafkaJS for good, and the two look the same |
| L2 to L5, X1, R11, R12 | These concern the controller, and have their own entry |
