# Error codes and validation for Kafka clients

## Problem

Stock producers renumber and resend after most Produce errors, which defeats deduplication, and stock consumers skip to the
log end after some answers. Kafka's own choice of codes is therefore unsafe for P3 and P4. `docs/using/clients.md` has the result.

## Choices

| Case | Rejected | Chosen |
|---|---|---|
| Sequence gap | `OUT_OF_ORDER_SEQUENCE_NUMBER` renumbers. `NOT_LEADER_OR_FOLLOWER` and `KAFKA_STORAGE_ERROR` trigger a metadata refresh. `REQUEST_TIMED_OUT` suggests that the batch may be stored. | `NOT_ENOUGH_REPLICAS`, with a message that names the gap |
| Produce to a topic that the broker has not seen | Refreshing metadata first would reorder pipelined batches | `NOT_LEADER_OR_FOLLOWER`; the client's Metadata request gets the confirmed answer |
| No producer ID | `INVALID_RECORD` reads like corruption in clients that show no message | `POLICY_VIOLATION` |
| Wrong maximum timestamp | Refusing would exclude clients that leave it unset | Corrected, with a new CRC |
| Decompression limit of a request | `MESSAGE_TOO_LARGE` would fail valid batches | Per batch it is final; later batches of the request get a retriable code |

## Findings

- The Snappy stream allocates the size that a block declares before reading it, so a few bytes can ask for 2 GB. A limit on
  the bytes read does not help. `SnappyFraming` checks the declared sizes first.
- A response repeats the client's strings, and invalid UTF-8 triples in size when encoded again. A topic name can thus make a
  response unencodable, which on the state thread would stop the process. It closes that connection instead.
- Wrong guess: the codec's `isVersionEnabled` rejects unknown versions. For ApiVersions it accepts all, so a future version
  was parsed and its connection closed. A test found it.
- A transactional librdkafka producer never reaches InitProducerId: it retried the refused FindCoordinator until its timeout.
  The broker logs the cause at that lookup.
- Starting all pipelined requests at once would let OffsetFetch overtake OffsetCommit, and would build many large responses for
  a client that reads none. Only requests with small responses that wait for replication are pipelined.
