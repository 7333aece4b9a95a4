# Stalled controller disks delayed consumers of healthy topics

**Found by** an independent tester, a model, on 0.4.0: `core/consumers-stall-while-controller-disks-stall`.

**Symptom.** Consumers that also subscribed to an absent topic got their first record after 9 to 13 s.

**Cause.** Such controllers answer heartbeats but no refresh. Each Metadata request waited 1 to 2 s, beyond the recommended client timeout of 1.2 s.

**Fix.** Metadata, Fetch and ListOffsets wait at most 1 s for a refresh, and 100 ms while the last one has failed. They then answer as they did after a failed refresh.
Admin requests, and the check of committed epochs, keep the full wait.

**Options.** Without any wait after a failure, the first request after a recovery would get a stale answer, however much later. A fixed bound below 1 s would never confirm an absent topic over a slow link.

**Test.** `DiskStallsTest.metadataForAbsentTopicMeetsClientTimeoutWhileControllerDisksStall`.
