# Testing stock clients

Six clients in four languages needed one check. Each is a small program with the same interface: a producer reads
`key:value` lines, and producer and consumer print partition, offset, key and value. The test compares input, acknowledgements,
deliveries and committed offsets with the log.

A plain `kill -9` rarely finds a batch between its append and its response. So the test pauses both followers, writes, kills
the leader and resumes them: the followers then hold batches that the client must retry. The killed broker is also the
group's coordinator.

No client needed a change in the broker.

## KafkaJS loses records that it reports as sent

`producer/sendMessages.js` in 2.2.4 keeps one response for each broker across the retries of a `send()`, and sends only to
brokers without one. After a failover, the dead broker's partitions belong to brokers that have already answered, so their
records are never sent.

With 60 keyed records on 6 partitions in each `send()`, `idempotent: true` and one `kill -9`, KafkaJS reported 9,120 records
as sent and the log held 9,099; in a second run, 10,560 and 10,537, and the
affected `send()` resolved with responses for four partitions only. No request contains the others, and the sequence numbers have no gap, so a broker cannot
notice. With one partition in each `send()` nothing is lost; the test and the manual use that form.
An expected failure in `KnownClientIssuesTest` shows the loss with a planned leader change.

## The billing example

It stores positions in the database and treats Kafka's committed offsets as monitoring only. Positions are updated by
compare-and-set, because group membership cannot fence a database write. The test kills it before a forced election in one
variant: only the stored epoch can then reveal the divergence, since the stored offset is valid in the new log too.

## Files as users save them

26 variants of a node's configuration file were read correctly or refused with the key's name. `produce` had three faults: a
UTF-8 byte order mark became part of the first key, which can change its partition; UTF-16 was split into broken records;
and a line of spaces was a record. Trailing spaces and a bare CR remain part of the value, since a value is opaque.
