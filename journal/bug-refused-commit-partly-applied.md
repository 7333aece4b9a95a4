# A refused commit was partly applied

- **Found:** An independent tester (a model), with oversized metadata on one of two partitions (D20).
- **Cause:** Validation and authorization removed the invalid entries and stored the rest.
- **Fix:** Oversized metadata or a negative partition index refuses the whole commit.
- **Failed attempt, open:** a position in a deleted topic is refused alone (`KnownGroupIssuesTest`). When it refused the whole commit, a default librdkafka consumer committed nothing in its other topic for the 25 s observed, since every automatic commit repeated that position. [The same holds](bug-commits-blocked-by-obsolete-partition.md) for an absent partition and a denied topic.
- **Test:** `CommittedOffsetsTest.refusesWholeCommitWithOneInvalidPartition`.
- **Cost:** Kafka would store the valid entries.
- **Second failed attempt:** A member's first commit with such a partition was refused whole, and only a repetition was applied in part, so that automatic commits would continue. They did, with a default librdkafka consumer. But clients also repeat a manual commit on UNKNOWN_TOPIC_OR_PARTITION: kafka-python's `commit()` raised its timeout with the other topic's offset stored, exactly as without the change. The attempt was not kept, and did not cover denied topics.
- **Why no fix is possible:** An automatic and a manual commit of the same positions are equal requests. Refusing both blocks the first indefinitely, and reporting success for both would acknowledge an offset that is not stored. The response states each partition's result correctly.
- **Later case:** A negative index with an epoch from before the topic's creation was refused alone, as a tester (a model) noticed. It now refuses the whole commit (`RecreatedTopicTest`).
