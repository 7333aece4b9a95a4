# A recreated topic inherited a committed offset

- **Found:** An independent tester (a model): librdkafka skipped 100 of 300 records (D15).
- **Cause:** OffsetCommit ignored the leader epoch, and clients resolve the topic ID only when they send the commit.
- **Fix:** The metadata stores each topic's first epoch, and a lower committed epoch gets OFFSET_OUT_OF_RANGE. Offset 0 is exempt: the Java client commits it with the old epoch after a truncation.
- **Without epochs:** On 0.3.0, kafka-python, aiokafka, KafkaJS, kcat with librdkafka 2.0.2, and a Java KIP-848 consumer with manual commits each skipped 100 of 300 records, in 16 of 16 cases. The coordinator now compares the topic's ID with the one that the member was assigned, which a classic group's record stores. All 16 cases then received all 300.
- **Rejected designs:** A refusal alone leaves the consumer fetching at its old position, so the group also rebalances. That alone would skip under `auto.offset.reset=latest`, so offset 0 is stored. A rebalance at every recreation would disturb clients that validate epochs.
- **Regression:** An independent tester (a model) showed that KafkaJS then skipped the writes of that rebalance. It had committed offset -1, which counted as an offset. A negative offset now counts as none.
- **Cooperative members:** They keep their positions through a rebalance, whose generation has the new topic's ID. On 0.3.1, kcat skipped 400 of 1,240 records when a second member joined, and now skips none. The group's record lists the partitions that every JoinGroup since the deletion has reported as owned (`RetainedPartitions`). One mark per topic would not do: two members would lose their partitions in turn, indefinitely. A refused member's heartbeats fail too until it rejoins, so a client that ignores the commit's error cannot be refused indefinitely. Migrations and custom assignors have [their own entry](bug-position-retained-through-migration.md).
- **Open:** the commit of a consumer without membership is byte for byte an operator's reset on the new topic, and its Fetch that of a consumer that has sought there (`KnownGroupIssuesTest.refusesPositionWithoutEpochInDeletedTopic`). No response makes it drop the position. Refusing by the connection's age would also refuse, for as long as it runs, a consumer that has correctly reset its position.
- **Failed attempt for `assign()`:** The coordinator remembered each connection's last offset with its topic ID. `requireStable` in OffsetFetch told consumers from admin clients, whose resets passed. After a recreation, an offset at or above the old one was refused until it changed, and 0 was stored. Idle kafka-python, aiokafka and librdkafka consumers then left no inherited offset. But kafka-python and aiokafka consumers that had been suspended still skipped 100 of 305 records, since their Fetch skips them. Consumers that had reset correctly sent the same commits, 100 and then 300, and were refused too; aiokafka then raised the error in each poll and delivered no further record. A lasting refusal would stop those consumers' commits as well. The attempt was not kept.
- **Failed attempt with the log end:** A prototype refused a non-member's commit without an epoch above the local replica's log end, in topics created after a deletion. A kafka-python consumer at offset 100 then received all 300 new records if it committed while the topic was empty and was restarted. It still skipped 100 if it continued after the refusal, once the topic had grown, or if it committed only then. Valid commits were refused too: offsets that are copied before their records, by kafka-python's consumer and by librdkafka's admin client. They carry the same fields as the stale commit. A complete version would also have to ask the leader, and during an election either accept the commit unchecked or stall valid ones. The attempt was not kept.
- **Test:** `CommittedOffsetsTest.refusesPositionInDeletedTopicOfSameName`, `TopicFirstEpochTest`, `RecreatedTopicTest`.
- **Cost:** A metadata field of feature version 3. A client that sends a made-up epoch, such as 0, is refused on topics created after any deletion. A tagged field in the classic group record. Records that were fetched before the refused commit are delivered again, as in 7 of the 16 cases.
