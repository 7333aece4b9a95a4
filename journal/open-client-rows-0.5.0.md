# Client rows that stay open

These are arguments from reading, after the fixes of [H24](bug-kafkajs-stalls-after-fin.md) and [R17](bug-keyless-record-not-named.md). Nothing below was built or run, on Kafka either.

| Row | Why it stays | Kafka, by its protocol | Test |
|---|---|---|---|
| H25: librdkafka stays on a former leader | Seen once, and not in 80 further disconnections. The proposed leader move would let one stuck or hostile producer move a partition for all clients | Sends the same error and hint | None: no broker behavior is known to be wrong |
| H30: ["Unable to reconstruct MessageSet"](bug-librdkafka-cannot-reconstruct-batch.md) | The rebuild stops at a record whose backoff has not elapsed, and the client sets that from its own retry counts. A full disk must refuse | Reported there too | None, for the same reason |
| H32: a long KafkaJS rebalance; "No current assignment" in a starved Java member | Each seen once, without a client log that would allow a diagnosis | Unknown | None |
| R10: KafkaJS needs the live broker with the lowest ID | [Naming the answering broker](leads-controller.md) spreads one client's changes over connections, which turns R10 into R12 without any fault | Names a random broker, so some attempts succeed | `MetadataResponseTest` |
| R11, R12: a change is refused once because another connection has changed its key | The request has the bytes and timing of a [late one](late-administrative-requests.md), which can delete records | Executes both | `DelayedAdminRequestTest`, `ChangeOrderTest` |
| R18: short-lived producers leave 81 bytes per batch in a compacted topic | Those bytes are the [proof for retries](compacted-retries.md). Dropping them needs an expiry of producers there, which is a new safety rule with its own model | Expires producers after a day, and can then store a retry twice | None |
