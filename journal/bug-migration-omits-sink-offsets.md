# The documented migration omitted the offsets of sink connectors

**Found by** an independent tester, a model, from memory. The source of Kafka's `DefaultGroupFilter` confirms it.

**Cause.** MirrorMaker's default `groups.exclude` has `connect-.*`, and a sink connector commits as `connect-NAME`. After a migration, it would read its topics again from the start.

**Fix.** Both shipped files set `groups.exclude` without that pattern, and the manual says why.

**Test.** The group of `MirrorMakerTest.migratesRecordsSettingsAndConsumerOffsets` has such a name.
