# One admin client conflicted with itself

**Found by** an independent tester (a model), without any fault; regressions of [the order of changes](bug-delayed-admin-request.md).

**Symptom.** Consecutive changes of aiokafka, KafkaJS and sarama got `NOT_CONTROLLER`. aiokafka raises no error, so a short retention stayed and
records expired. One librdkafka DeleteRecords call for over 10,000 partitions always failed in part.

**Cause.** These clients use one connection per broker, and only kafka-python could replace its own changes. The parts of the large call evicted
each other's changes, which then counted as unknown conflicts.

**Fix.** All non-Java clients are sent to one broker. All but librdkafka can replace their own settings, ACLs and topics after 2 s without a
disconnect. Record deletions have a table of their own.

**Test.** `DelayedAdminRequestTest.clientThatPicksAnyConnectionRecreatesAndAltersItsTopic`,
`ChangeOrderTest.recordDeletionsOfManyPartitionsEvictNoOtherChange`.

**Cost.** The remainder of kafka-python now applies to these clients too: a timed-out request on a connection that stays open can undo a later one from
the same address and `client.id`. A delayed purge is compared only with the last 10,000 record deletions.

## Conflicts do not expire

It was proposed that a change older than two minutes conflict with nothing, since connection expiry bounds a request's delay. That would spare
long-lived clients their `NOT_CONTROLLER` and Java's its reconnections. It was not built: the bound does not hold behind a TCP proxy, where a late
request would then undo a newer change. Naming one broker as the controller to Java would not help either: it sends a topic's settings to its least loaded broker.

The exception for a client's own changes relies on its disconnect, so a client with an unknown software name no longer gets it (`ClientProfile`).
