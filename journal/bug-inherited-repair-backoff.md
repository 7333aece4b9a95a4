# Producers waited for a backoff of earlier repairs

The simulator found this on an unreleased branch, from which the fix is ported. After records that no replica could repair were
deleted, producers stalled for about 30 s.

**Cause.** The six attempts before lost producer state is given up inherited a backoff of 5 s.

**Fix.** The backoff restarts at the first of them.

**Test.** `RangeRepairTest.logAcceptsProducersSoonAfterItsLostRecordsAreDeleted`.

**Cost.** None.
