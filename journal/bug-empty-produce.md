# KafkaJS took the response to an empty Produce for an acknowledgement

An independent tester (a model) found it in the [promise check](promise-check-0.4.0.md), while brokers on overloaded cores failed and returned every few seconds.

**Symptom.** `send()` succeeded with an empty array, and its records were in no log. The producer followed the manual: one partition per `send()`, awaited.

**Cause.** KafkaJS 2.2 remembers its seed broker's address before a Metadata request. If that broker's connection closes meanwhile, it picks another seed, and the
response then writes the first one's ID into that object. The producer selects a request's partitions by that ID, finds none, and sends a Produce without topics.
The broker answered it with an empty success.

**Reproduction.** `experiments/promise-check/run DIRECTORY kafkajs-pauses` pauses each of four brokers at random under 48 producers. A probe in the client showed the object of
broker 3 with ID 0. Short disconnections between nodes did not trigger it in 20 attempts; it needs closed client connections and slow Metadata responses.

| Commit | Empty requests | Acknowledged records that are in no log |
|---|---|---|
| 5e25b36d | 88 | 92 |
| 5dd60fc9 | 4 | 0 |

**Fix.** The broker closes the connection at a Produce without batches, so `send()` retries or fails. kafka-python, which sends such requests and ignores their responses, still gets an answer.

**Tests.** `ProduceTest`, and the scenario above, whose trigger is random.

**What remains.** By its source, the client keeps the wrong ID until that broker leaves Metadata, so its partitions can stall until then. That was not seen to last. With or without the fix,
12 to 18 of the 48 producers stalled for over 60 s, waiting for a lock of their own. [The same confusion](bug-kafkajs-stalls-after-fin.md) causes that.
