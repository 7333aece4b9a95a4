# A KIP-848 member skipped the first records of a recreated topic

**Found by** an independent tester (a model).

**Symptom.** Java and librdkafka members with `auto.offset.reset=latest` skipped 100 of 100 records, without an error.

**Cause.** Only a commit stores start offsets. If a heartbeat comes first, the member is assigned the new topic, finds no offset, and resets.

**Fix.** `DeletedAssignments` remembers the names of a group's assigned topics at their deletion. The heartbeat that first assigns a
successor stores start offsets where none exists. Nothing is refused, and no offset is lowered.

**Open.** A coordinator that moves after the deletion has no names, and a guess would rewind an unrelated topic. Nothing is stored at
`group.offsets.max.bytes` either, or while only classic members of a migrating group are assigned the successor.

**Test.** `DiscardedPositionTest.stores*`; `storesStartOffsetOfRecreatedTopicAfterFailover` is an expected failure.

**Cost.** A member that has read the new topic before its reassignment receives its uncommitted records again.
