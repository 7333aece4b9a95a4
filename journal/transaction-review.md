# Faults in the merged transactions

A model reviewed the merged code; an independent tester, also a model, found the KafkaJS fault. None of these rules has an executable model or a mutation.

## A broker that has not seen the finalization

Its version 3 manifest dropped the open transactions, it wrote markers, and it gave producers final errors (`DelayedFinalizationTest`).
Refusing the data would stop replication while the follower has no controller, and needs a check for each feature. Instead, replication and repair
carry the store's version ahead of the data. Cost: a finalization that a recovery drops can still spread between stores.
Further listeners were also lost if a broker registered before the finalization; it now reports them again.

## librdkafka's hang

`TransactionHistoryTest` failed in its first run with debug logs. librdkafka 2.14 kept a broker that Metadata had omitted as the group's coordinator, and
waited for a connection to change state. Listing the failed broker is not enough, because any new connection can ask. Identifying the client by
address and `client.id` would make admin clients on its host wait for that broker. The coordinator now also disconnects the stalled producer. Four of four runs passed.

## KafkaJS delivered aborted records

It does not sort the list of aborts, and applies one entry per record. Sorting alone fails for a Fetch that starts inside two transactions, so each
entry now begins at its first batch in the response. Cost: a second pass over the batch headers of a cached response that has aborts.

It also takes any record with a key of four zero bytes, such as the integer 0, for the abort marker (`AbortedRecordKeyTest`).

| Option | Result |
|---|---|
| Refuse such keys in transactions | They are valid, and the reader's client is unknown at that time |
| Omit aborted batches, or send them empty | KafkaJS advances only by records, so it stalls at a response without any |
| Replace only batches with such a key | Needs decompression on the state thread |
| Replace each aborted batch by one record without a key, up to Fetch version 11 | Chosen. It costs two copies of a response that has aborts, and none for later versions |

## A forced election of the offsets partition

By reading: the coordinator aborted transactions whose acknowledged decision it had lost, and accepted fenced instances again. It cannot ask the
partitions for markers, since it has lost their list too. It now drops what is uncertain, and answers that the outcome is unknown (`LostTransactionDecisionTest`).
Cost: consumers wait for an operator, also if the election lost nothing. A log without a group's commit already released nothing.

## The 5 s limit

| State, cumulative | Seeds from 80,000,000 that missed it |
|---|---|
| The exemption removed; clients refresh metadata after a disconnect | 5 of 400 |
| The watchdog's resets, and no voluntary abort after a second without a commit | 6 of 800 |
| Silent calls between brokers are repeated through up to three others | 0 of 1,500 |

The first guess, client timeouts in series, explained only the pauses. In the other seeds that were read, a live broker was cut off from some
peers, and the transaction made no progress. Cost: up to three more copies of each call on a link that is silent for 500 ms.

The simulated consumer of seeds 120005084, 120176924 and 120188212 backed off after every response. It now catches up without that. Those seeds reproduce only on their own build, and were not rerun.
