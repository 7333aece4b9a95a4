# A jump of all clocks expired records

**Found by** a model, by reading; then shown on real processes.

**Symptom.** All three clocks jumped a day ahead, and records expired after 2 s under a `retention.ms` of 30 s.

**Cause.** Ages followed the median of the wall clocks alone.

**Fix.** A broker expires by the lowest offset that the median has had from its monotonic clock within `retention.ms`.

**Test.** `RetentionHazardsTest.jumpOfAllClocksDeletesNothingEarly`.

**Cost.** Time in which a machine is suspended does not count, so records stay up to `retention.ms` longer.

**Remainder.** No fix is possible for a jump while the brokers are down: their disks and clocks equal those after a real outage of that
length, in which the records are due. One test is expected to fail. A broker that saw the jump also forgets it in a restart; storing
it was not tried.
