# A repeated `quarantine restore` reverted keys of a compacted topic

**Found by** an independent tester, a model, on 0.4.0 (`repeated-restore-reverts-compacted-keys`).

**How it showed.** The former leader had compacted its log, and the former follower had not. The first restore had only the leader's file, and appended the newest values. The second also had the follower's,
and appended the older ones after them. A deleted key returned.

**Cause.** A record counted as superseding a newer one only if a *producer* had written its key since the election. Restored records were exempt, which assumes that files arrive in order.

**Fix.** The plan keeps, for each key, the original position of its newest record in the log. A restored record has that of its source, or counts as the newest if its file is unavailable.
An older record is then `UNCERTAIN`. Counting every restored record as newer was the simpler option, but an interrupted restore could then not continue.

**Cost.** None measured; one map entry replaces one set entry.

**Tests.** `RestorePlanTest`: `recordThatWouldSupersedeRestoredNewerValueIsUncertain`, `interruptedRestoreContinuesWithNewerValueOfRestoredKey`.
