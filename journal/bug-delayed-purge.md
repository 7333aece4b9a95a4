# A delayed purge deleted later records

**Found by** an independent tester (a model).

**Symptom.** A DeleteRecords up to the high watermark timed out, and another client repeated it. It then arrived, and deleted 20 newer records (a variant of D10).

**Cause.** Its offset is chosen on arrival, and the controller compared it with no other deletion.

**Fix.** It conflicts with another connection's deletion on that partition.

**Test.** `DelayedAdminRequestTest.delayedPurgeKeepsRecordsThatFollowedAnotherPurge`.

**Cost.** One refusal for a long-lived client after another's purge.

**A purge that nobody repeated** conflicts with nothing, and neither does a setting from before its topic existed. If either arrives after a second of
silence, the broker waits 500 ms for a FIN. The
purge's offset is taken on arrival, before any wait (`purgeOnIdleConnectionNeedsAClientThatStillWaits`,
`dropsSettingThatJavaClientSentBeforeItsTopicFirstExisted`, `purgeKeepsRecordsThatAreCommittedWhileItWaitsForTheController`). That costs 500 ms.
Disconnecting Java clients instead was built and undone: they retry on each of their other idle connections, and an independent tester (a model) saw
setting changes time out with 72 brokers.

**Remainder.** librdkafka keeps its connection after a timeout and repeats no admin request. A purge that it sent before some writes and one that it sends
after them reach the broker as the same bytes at the same time, and refusing both would fail every purge of a topic in use.
`delayedPurgeKeepsRecordsThatWereAcknowledgedAfterItWasSent` and `ChangeOrderTest.refusesSettingThatWasSentBeforeItsTopicFirstExisted` are expected to fail.
