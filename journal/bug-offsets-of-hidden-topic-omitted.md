# A consumer that started while its topic was hidden skipped its backlog

**Found by** an independent tester, a model, on 0.4.0 (`consumer-started-during-deletion-skips-records`).

**How it showed.** A group had committed offset 10 of 100. The topic was deleted, a consumer with `assign()` started, and the topic was undeleted. Java with both protocols,
librdkafka and kafka-python began at the log end, and their next commit replaced the restored offset. After a recreation the same happened to records that preceded the consumer's lookup.

**Cause.** OffsetFetch answered "no offset" for a name without a topic, as Kafka does. Clients ask once, and apply `auto.offset.reset` when the partition gets a leader.

**Fix.** `AbsentTopicOffsets` gives only answers that are right for an undeleted topic and for a successor; [the table](../docs/internals/groups.md#recreated-topics) has them.

| Option | Result |
|---|---|
| Withhold every partition of a deleted topic | Safe, but Java repeats the whole request, so a consumer that also has live topics would stop. For a purged topic that wait would have no end |
| Offset 0 for every partition without a commit | No skip, but after an undeletion a group with `latest` gets the partition's whole history |
| The hidden topic's end offset for those | Right for `latest` only; it skips under `earliest` |
| **The hidden offset; 0 after the purge; withhold only a hidden partition without a commit** | Chosen |

**Regression of the first version.** An independent tester, a model, showed that the wait is no corner case (`deleted-topic-blocks-other-topics`): librdkafka commits nothing in an empty partition, and Java, librdkafka
and kafka-python then read nothing from their healthy topics until the purge, a day later, without an error. A request that also names an existing topic now gets offset 0 for such a partition.

**Cost.** After an undeletion, such a consumer starts at that partition's earliest record, even with `auto.offset.reset=latest`. One that has only deleted topics waits until one is undeleted, recreated or purged.
A request that names a deleted topic gets an offset where Kafka has none. No format changed.

**No better answer exists** for that partition (`uncommittedPartitionOfHiddenTopicGetsNoOffsetBesideExistingTopic`, expected to fail). Clients drop records below their position, so a successor needs an offset that is at most its first one.
The undeleted topic reaches every such offset with its next record, and any of them but the lowest then skips records. "No offset" skips a successor's records under `latest`.

**Not covered.** A consumer that assigns itself the *new* name of `topic undelete --as` before that command gets no offset. No node knows that name yet.

**Tests.** `HiddenTopicOffsetsTest`. `InterruptedUndeletionCheck` now asks for the offset while the topic is hidden, and seeds detect the mutation `R17_UNDELETION_FOLLOWS_ANSWER_WITHOUT_OFFSETS`.
`RestorableOffsetsTest` and `UndeleteScenarioTest` each asserted the old answer of -1 once, and now assert the offset. The rule has no separate model: its four cases are the table.
