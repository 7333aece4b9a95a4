# A change with two values of one setting applied the last

**Found by** a differential test against Apache Kafka, in the [unreleased work](unreleased-work.md).

**Symptom.** A request that set `retention.ms` to both -1 and 1000 succeeded, and applied 1000.

**Cause.** Only repeated resources were refused, and not repeated keys.

**Fix.** AlterConfigs and IncrementalAlterConfigs refuse that resource with `INVALID_CONFIG`, and name the setting. An independent tester (a model)
found that the first fix missed CreateTopics, SET with DELETE, and the `--config` options of `topic`, which now refuse it too.

**Test.** `DuplicateEntriesTest` and `ClientCommandTest.topicCommandRefusesTwoValuesOfOneSetting`.

**Cost.** None.
