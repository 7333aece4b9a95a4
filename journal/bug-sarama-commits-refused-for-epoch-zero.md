# sarama's commits were refused for leader epoch 0

- **Found:** An independent tester (a model) reset a group with sarama's admin client, on a topic created after another topic's deletion. After a reset to offset 0, no commit of the consumer was stored. A reset to offset 5 was refused. This was a regression of [the fix for D15](bug-recreated-topic-inherits-commit.md).
- **Cause:** The admin client sends epoch 0 unless the application sets one, and the consumer repeats the epoch that it fetched. Any deletion raises the first epoch of all later topics.
- **Fix:** Offset 0 is stored without an epoch from before the topic's creation. sarama's epoch 0 counts as none: by its source, it never takes an epoch from a record. That part was not run with the real client.
- **Open:** another client's reset to a higher offset with epoch 0 still gets OFFSET_OUT_OF_RANGE (`KnownGroupIssuesTest.acceptsEpochZeroForTopicCreatedAfterUnrelatedDeletion`). Accepting epoch 0 would skip records silently again; if new topics started at epoch 1, it still would for predecessors from earlier releases. Refusing only recreated names needs a record of deleted names in the metadata. Neither was implemented.
- **Test:** `CommittedOffsetsTest.acceptsCommitWithEpochFetchedAfterResetToZero`, `GroupHandlerTest.passesDefaultEpochOfSaramaAsNoEpoch`.
- **Cost:** OffsetFetch returns epoch -1 for such a commit of offset 0.
