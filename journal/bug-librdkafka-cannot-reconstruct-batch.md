# An idempotent librdkafka producer stops with a fatal error while disks are full (open)

**Found by** an independent tester (a model), with librdkafka 2.14.1 on saturated cores.

**Symptom.** In two recorded histories, one of 24 producers failed permanently with "Unable to reconstruct MessageSet", 3 to 5 s after a broker's disk filled.
The checker found no loss or duplicate. With full disks as the only fault, 1 and 5 of 120 producers failed in two runs, and none without the fault. All six had
`linger.ms=500`, `retry.backoff.max.ms=300` and a `delivery.timeout.ms` of 2.5 or 4.5 s. None with the default of 300 s failed. Three runs with 60 producers and
other settings did not show it.

**Cause.** Not established; probably the client's. The failing check is in its rebuild of a retried batch, and the comment there names a client bug as the likely cause.
[confluent-kafka-dotnet issue 2519](https://github.com/confluentinc/confluent-kafka-dotnet/issues/2519) reports the same message with unwritable Kafka partitions.

An untested hypothesis from its source: `rd_kafka_retry_msgq` computes each record's backoff from that record's retry count, and the rebuild stops at the first record
whose backoff has not elapsed. A batch that is formed after a timeout could mix retry counts, and would then be rebuilt only in part.

**Attempts to reproduce it.** None of 22 runs of 30 s against librdkafka's own mock cluster failed, with 40 or 80 producers and those settings. They varied the
retriable errors and their share, disconnects, the round trip, the batch size and leader moves. So the hypothesis remains unconfirmed.

**Why it counts as the client's.** `rd_kafka_msgset_writer_write_msgq` compares the last message ID of a rebuilt batch with the one that the client noted when it
first sent it. Both are local, and no field of a response sets them. A broker only decides when to refuse, and a full disk must refuse. The client page lists it.

**Reproduced later, without full disks.** The case `h30` of `experiments/client-workarounds` writes to a partition with too few replicas in sync until records time out. With a backoff of 100 ms, 8 of 8 producers failed
within seconds, on Kafka too. With all defaults, 4 of 4 failed in an outage of 345 s. By the change log of librdkafka 2.17, which corrects it, the backoff overflows at a record's 26th retry.
That fits the hypothesis: a timeout mixes retry counts in one batch, and its oldest records become due first. Version 2.17 was not run. The settings of the first report did not fail in this case, so it may have another cause.

**Fix.** None; [one workaround](open-client-rows-0.5.0.md) was rejected.

**Test.** `KnownClientIssuesTest.librdkafkaSurvivesTimeoutsOfRefusedRecords`, expected to fail.
