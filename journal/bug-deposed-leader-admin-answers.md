# A deposed leader refused a valid DeleteRecords

**Found by** an independent tester (a model): `core/deposed-leader-refuses-valid-delete-records`.

**Symptom.** The old leader answered `OFFSET_OUT_OF_RANGE`, which clients do not retry, for an offset that its successor had acknowledged.

**Cause.** `DeleteRecordsHandler` compared with its own high watermark without R10's confirmation. So did DescribeProducers and the ListOffsets for tiered offsets, with their own state.

**Fix.** All three confirm the leadership first; DeleteRecords only if the controller has not just confirmed its metadata.

**Test.** The three `deposedLeader` tests of `PartialViewTest`.

**Cost.** One round trip to the ISR for the other two. The first version confirmed every DeleteRecords, which a mutation test of follower reads noticed by its delay.
