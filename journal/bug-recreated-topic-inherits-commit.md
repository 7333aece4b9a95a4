# A recreated topic inherited a committed offset

- **Found:** An independent tester (a model): librdkafka skipped 100 of 300 records (D15).
- **Cause:** OffsetCommit ignored the leader epoch, and clients resolve the topic ID only when they send the commit.
- **Fix:** The metadata stores each topic's first epoch, and a lower committed epoch gets OFFSET_OUT_OF_RANGE. Offset 0 is exempt: the Java client commits it with the old epoch after a truncation.
- **Open:** a commit without an epoch is byte for byte a valid commit on the new topic (`KnownGroupIssuesTest`). Topics created below feature version 3 have no first epoch.
- **Test:** `CommittedOffsetsTest.refusesPositionInDeletedTopicOfSameName`, `TopicFirstEpochTest`.
- **Cost:** A metadata field of feature version 3. A client that sends a made-up epoch, such as 0, is refused on topics created after any deletion.
