# A deposed leader reported a false divergence

**Found by** an independent tester (a model); row D8.

**Symptom.** A leader whose epoch start never committed told a consumer that the parent epoch ended at 10. A later leader had
committed it up to 20, so a default consumer read ten records twice.

**Cause.** `Leader.findDivergence` answered as soon as the epoch had started. Only a committed start bounds the earlier epochs for
all later leaders.

**Fix.** Until the epoch is committed, the leader confirms its leadership first. The earliest offset of ListOffsets had the same
mistake, and is now always confirmed.

**Test.** `ConsumerHazardsTest.deposedLeaderOfAnUncommittedEpochReportsNoDivergence`.

**Cost.** One round trip to the ISR or the controller for each such lookup.

**Attempts and remainder.** Waiting for the commit instead would stop all validation while only one replica runs.
