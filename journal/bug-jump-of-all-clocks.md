# A jump of all clocks expired records

**Found by** a model, by reading; then shown on real processes.

**Symptom.** All three clocks jumped a day ahead, and records expired after 2 s under a `retention.ms` of 30 s.

**Cause.** Ages followed the median of the wall clocks alone.

**Fix.** A broker expires by the lowest offset that the median has had from its monotonic clock within `retention.ms`. That first fix
forgot the jump in a restart, so the broker now stores it (`ClockJumpFile`).

**Test.** `RetentionHazardsTest.jumpOfAllClocksDeletesNothingEarly`, `jumpOfAllClocksBeforeARestartDeletesNothingEarly`.

**Cost.** Time in which a machine is suspended does not count, so records stay up to `retention.ms` longer, also after a restart. One small file.

**Remainder.** No fix is possible for a jump while the brokers are down: their disks and clocks equal those after a real outage of that
length, in which the records are due. One test is expected to fail. Likewise a single broker that was down, or that stopped within 1 s of the
jump, expires early when it leads. Its peers could tell it, but only with a new field in their clock readings, and so a new feature version.
