# Deduplication by content

The rules below that count records or failures were [wrong](bug-renumbered-retry-stored-twice.md), and are replaced.

## Problem

0.1.0 took any batch whose sequences it had passed for a retry, and refused a gap forever. Both assume that a client never
changes its numbering. After a final error Java and librdkafka renumber from 0 in a new epoch, aiokafka leaves a gap, and
sarama before 1.62.0 reuses sequences. The simulated producer never got a final error, so no test saw any of this.

## Options

| Option | Why not |
|---|---|
| Kafka's rule: an exact range among the last five, otherwise `OUT_OF_ORDER_SEQUENCE_NUMBER` | A reused range is still acknowledged and lost, and that error is fatal to librdkafka |
| A checksum per batch in the producer entry | It covers five batches, changes the format, and differs when KafkaJS sets new timestamps or a client changes the boundaries |
| Decode both batches into lists on the state thread, as the prototype did | One record with 20 million headers exhausts the heap, and every producer of the partition waits for the read |
| **Stream both batches on a reader thread; only that producer waits** | Chosen. `docs/internals/producers.md` has the table |

## Real clients

One topic per client, three partitions, `max.message.bytes=100000`, about 500 records a second, one in 300 oversized. The
faults were a broker frozen for 0.6 s and killed, another killed, two frozen for 4 s, and one for 3 s. Each client ran with
its defaults, and with 1.5 s timeouts (sarama: 100 retries, 2 s reads). `ProducerErrorTest` is the committed form, without the Go clients.

| Client | 0.1.0, one run | First version of this change, three runs |
|---|---|---|
| Java 4.4.0 | correct | correct |
| librdkafka 2.14.1 | 12 duplicates | 4 duplicates in one run; see 6 below |
| aiokafka 0.10.0 and 0.14.0 | hung in all four | correct |
| KafkaJS 2.2 | hung with two retries | correct |
| franz-go 1.22.5 | correct | correct |
| sarama 1.45.2 | lost 1,427 and 12,965 acknowledged records | none lost or duplicated; 4 to 15 order inversions per run; one of six had not finished after 45 s |
| sarama 1.61.0 | lost 2,054 and 5,981 | correct |
| sarama 1.62.0 | correct | correct |

ruby-kafka is not in Debian 12 and did not run; a test sends its overlapping retry.

sarama 1.45.2 looked hung. Its goroutines were flushing a retry buffer, and after an epoch change it sends each buffered
record in a request of its own. Given time, all six producers of a harsher run finished, up to 71 s late.

## What the prototype's table missed

The simulator found 1, 4 and 5, with producers that retry in any order: 22 of the first 1,500 seeds failed.

1. **A late sequence 0 counted as a restart.** It set the last sequence back, so its stored successors were appended again
   as "next". It is a restart now only above epoch 0 and with newer timestamps. My first answer was to exempt that batch from the
   order check, which would have hidden the cause of a duplicate; the check is unchanged.
2. **After a skipped batch, the stored batches are not a prefix** of those that a client renumbers. The skipped one was appended at
   sequence 0, and a stored one followed unread. Comparing the first five batches of each epoch would fail forever for constant
   records. Instead a batch fails if it is not newer than one that follows a gap. This and 3 came from reading the table.
3. **A renumbered batch whose original is deleted** was appended. Bounding the deleted timestamps by the append time plus 1 s
   duplicated a record under a shifted clock. The bound is now exact while an index remains, and otherwise the hour that Produce allows.
   Counting the resulting failures in epochs never ended for clients that keep their epoch, and counting them per leader alone
   allowed 32 in a row through elections (1 of 8,000 seeds). Both bounds apply now.
4. **"Fail once" assumed that the client had read the failure.** It counts now only on the same connection, and not if a later batch
   failed in that epoch or the answer became retriable.
5. **A skipped batch got `DUPLICATE_SEQUENCE_NUMBER`** once five successors were deleted (2 of 1,259 seeds): an acknowledged
   record lost. The entry now records whether its epoch is continuous, in a bit that 0.1.0 ignores.
6. **librdkafka expires single records,** and renumbers the rest of the batch together with newer ones, so "identical to a stored batch"
   missed it. With all brokers frozen nine times for about 2 s, 6 of 30 producers had 717 duplicates. With this and 4 fixed, 30 had none.

A variant that compared next sequences from a new connection was dropped before it ran on real clients: it could have acknowledged equal
new records. Requiring a repeat excludes delayed copies without reading.

## Decoding

- A test of empty frames found that the JDK's gzip decoder recurses for each empty member, and overflowed the stack in validation.
  Catching the error would accept batches near the limit that consumers cannot read, so the depth is bounded.
- snappy and zstd unpack their libraries into the temporary directory, or into the data directory if that is read-only or `noexec`.
  Always using the data directory would break data volumes mounted `noexec`.

## Timestamps ahead

Kafka refuses them with `INVALID_TIMESTAMP` above `message.timestamp.after.max.ms`. Lookups skip stored records that this rule would
refuse now. Comparing with the append time would also skip a record that was a day ahead long ago, but stamps from a slow clock
would then hide valid records for good. The present rule errs toward an earlier offset.
