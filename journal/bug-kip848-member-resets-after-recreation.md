# A KIP-848 member skipped the first records of a recreated topic

**Found by** an independent tester (a model).

**Symptom.** Java and librdkafka members with `auto.offset.reset=latest` skipped 100 of 100 records, without an error.

**Cause.** Only a commit stores start offsets. If a heartbeat comes first, the member is assigned the new topic, finds no offset, and resets.

**Open.** No fix was attempted. The likely one stores start offsets when the owner of a deleted topic is assigned its successor. It needs the
deleted topic's name, which the metadata does not keep, or it would rewind an unrelated topic.

**Test.** `DiscardedPositionTest.storesStartOffsetWhenKip848MemberGetsRecreatedTopic`, an expected failure.
