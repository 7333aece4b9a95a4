# A delayed purge behind another request skipped its wait

**Found by** an independent tester (a model), by reading; then shown in the simulator.

**Symptom.** A Metadata request and a DeleteRecords to the high watermark were delayed together. Their client disconnected 200 ms after they
arrived, yet records that had been acknowledged meanwhile were deleted.

**Cause.** The broker [waits for a disconnect](bug-delayed-purge.md) only after an idle second, and the Metadata request had ended it. A setting
change used the same check.

**Fix.** A request within 1 s of the end of an idle period waits too (`Session.mayHaveTimedOut`).

**Test.** `DelayedAdminRequestTest.purgeBehindDelayedMetadataRequestWaitsForDisconnect`.

**Cost.** 500 ms for such a purge or setting change.
