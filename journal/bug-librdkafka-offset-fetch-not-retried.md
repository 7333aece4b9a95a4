# A librdkafka consumer never read its partitions after a coordinator move

**Found by** an independent tester (a model), in a recorded history of 0.3.2.

**Symptom.** The coordinator moved, by a drain or SIGTERM, between a consumer's assignment and its OffsetFetch. The consumer reported one error, kept its
partitions in a stable group, and read nothing for the 340 s that it was watched. No record was lost.

**Cause.** librdkafka's assignment code does not repeat an OffsetFetch after NOT_COORDINATOR or COORDINATOR_NOT_AVAILABLE. It does after a disconnect.

**Fix.** `GroupHandler` closes a librdkafka connection in place of those errors, if the request names its partitions. From 0.4.0 it first
[forwards the request](bug-librdkafka-admin-after-coordinator-move.md).

**Test.** `GroupHandlerTest.disconnectsLibrdkafkaConsumerWhoseOffsetFetchReachesNoCoordinator`. The tester's script stalled five consumers on 0.3.2, and
none with the fix.

**Cost.** One reconnect. A librdkafka admin client that names partitions gets a transport error in place of NOT_COORDINATOR.
A tester saw that last for 40 s after a drain; on 0.3.2, confluent-kafka crashed in the same call.

**Remainder.** By its source, the client also drops the retry if its assignment changed while the request was in flight. That was not reproduced.
