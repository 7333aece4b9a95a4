# `quarantine restore` overwrote a key that was updated while it ran

**Found by** an independent tester, a model, on 0.4.0 (`restore-overwrites-concurrent-update`).

**How it showed.** While 1,000 keys of a compacted topic were being restored, a producer's new value for one of them was acknowledged. The command then appended the old value, and exited with 0.

**Cause.** The plan read the log once, before its first append.

**Fix.** On a compacted topic, a restored batch states in its base offset where the scanned log ends, and the leader appends it only there. After a refusal the command reads the new records, omits the
superseded ones as `UNCERTAIN`, and tries again. After 1,000 refusals of one batch it asks the operator to pause the producers. Only restore producer IDs may have a base offset.

| Option | Result |
|---|---|
| Read the log again before each append | Leaves a race of one round trip |
| Detect the race afterwards, and append the newer value again | Consumers see the old value meanwhile, and the repair has the same race |
| Refuse while the topic has producers | No broker knows whether an idle producer is about to write |
| **A conditional append** | Chosen. It needs no format: a leader of 0.4.0 refuses any base offset, so such a restore waits for the upgrade. The tester of the fix found that error unclear, and it now names the remedy |

**Cost.** One more header field is read for each batch. A restore beside a busy producer can fail, and must be repeated.

**Tests.** `RestorePlanTest.recordWhoseKeyIsWrittenDuringTheRestoreIsUncertain` and `failsIfProducersOfCompactedTopicNeverPause`; `ProduceTest.appendsRestoredBatchOnlyAtItsBaseOffset`.
