# A lookup by time skipped correct records after clocks jumped back

**Found by** an independent tester, a model (`reset-to-datetime-skips-accepted-records`). With two of three clocks two hours back, a reset to yesterday committed the log end.

**Cause.** A lookup skips timestamps that are too far ahead, and judged that by the present wall clocks.

**Fix.** It uses the later of those and the retention time, which never jumps back. Returning the first skipped record when nothing else matches would still skip once a new record exists.
The retention time stands still during an outage of all controllers, so after long outages it protects less.

**Test.** `MarkerTimestampTest.lookupByTimeFindsCorrectTimestampAfterClocksJumpBack`.

The same tester saw `group protect ''` accepted, which stops expiry and protects no group. It is now refused (`RetentionTimeTest`).
