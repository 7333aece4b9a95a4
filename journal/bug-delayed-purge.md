# A delayed purge deleted later records

**Found by** an independent tester (a model).

**Symptom.** A DeleteRecords up to the high watermark timed out, and another client repeated it. It then arrived, and deleted 20 newer records (a variant of D10).

**Cause.** Its offset is chosen on arrival, and the controller compared it with no other deletion.

**Fix.** It conflicts with another connection's deletion on that partition.

**Test.** `DelayedAdminRequestTest.delayedPurgeKeepsRecordsThatFollowedAnotherPurge`.

**Cost.** One refusal for a long-lived client after another's purge.

**A purge that nobody repeated** conflicts with nothing, and neither does a setting from before its topic existed. If either arrives after a second of
silence, a Java client's connection is closed, and the client repeats it if it still waits. For other clients the broker waits 500 ms for a FIN. The
purge's offset is taken on arrival, before any wait (`purgeOnIdleConnectionNeedsAClientThatStillWaits`,
`dropsSettingThatJavaClientSentBeforeItsTopicFirstExisted`, `purgeKeepsRecordsThatAreCommittedWhileItWaitsForTheController`). That costs Java a
reconnect of about 100 ms, and an error with `retries=0`.

**Remainder.** librdkafka keeps its connection after a timeout and repeats no admin request. A purge that it sent before some writes and one that it sends
after them reach the broker as the same bytes at the same time, and refusing both would fail every purge of a topic in use.
`delayedPurgeKeepsRecordsThatWereAcknowledgedAfterItWasSent` and `ChangeOrderTest.refusesSettingThatWasSentBeforeItsTopicFirstExisted` are expected to fail.
