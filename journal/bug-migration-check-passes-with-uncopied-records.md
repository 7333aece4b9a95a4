# The documented migration could lose records

**Found by** an independent tester, a model (`migration-check-passes-with-uncopied-records`, `migration-creates-topic-without-its-settings`), with Kafka 4.4 and MirrorMaker.

| How it showed | Cause | Fix |
|---|---|---|
| MirrorMaker's task stopped at a record of 1.5 MB, the manual's only check passed, and 100 of 200 records were left behind | That check was the lag on epochlog, which stays constant when the copy stops | `examples/MigrationCheck.java` reads Kafka from MirrorMaker's committed positions. The shipped settings allow 16 MiB |
| A topic with `retention.ms=-1` and one refused setting got the cluster's default retention, and expired | MirrorMaker only logs the refused creation, and its producer then created the topic as a source connector may | MirrorMaker's producers create no topic, so the check names it |

Comparing record counts or end offsets cannot work: retention, compaction, markers and aborted records all make them differ.

**Tests.** `MirrorMakerTest.migratesRecordsSettingsAndConsumerOffsets` and `topicWithRefusedSettingIsNotCreatedWithDefaults`.
**Limit.** MirrorMaker is recognized by its connector's default name. Under another name, or with `auto.create.topics.enable=true`, the topic is still created.

A second tester passed the check with a source topic that was recreated while MirrorMaker was down, and with a topic named `charges.replica`, which MirrorMaker omits (`migration-check-passes-with-uncopied-topics`).
Both are now reported. MirrorMaker stores no topic ID, so a recreated topic that has passed the old position is not. Only that script tests these cases.
