# Four group issues that stay open

These arguments are from reading. The workarounds were [built and run](open-client-rows-0.5.0.md) later.

| Row | Option | Why not | Expected failure |
|---|---|---|---|
| R8, the first sequential listing after a move | Ask the new coordinator whether that client's listing preceded the move | It does not show whether the client's list of brokers has the coordinator, which after a restart it often lacks. A refusal would become a listing with missing groups | `GroupListingTest.firstSequentialListingAfterMoveSucceeds` |
| R9, librdkafka behind a proxy | Match the `client.id` alone | Most processes share the default | `GroupListingTest.librdkafkaListsThroughProxyThatHasAnotherAddressAtEachBroker` |
| | Trust a connection that got Metadata after the move | librdkafka queues the request before it connects, so the first listing would still fail, and a delayed request could omit groups | |
| T9, a leave that is lost with its coordinator | A shorter timeout after a failover | [A member that waits for the old coordinator looks the same](bug-leave-lost-in-failover.md) | `KnownGroupIssuesTest.reassignsPartitionsOfMemberWhoseLeaveIsLostInFailover` |
| R13, epoch 0 in place of none | Accept it once the group has an offset in the new topic | Another member can still hold a position in the predecessor, and its commit would skip records. Releases before 0.4.0 recorded no deleted names | `KnownGroupIssuesTest.acceptsEpochZeroForTopicThatEarlierReleaseCreatedAfterUnrelatedDeletion` |
