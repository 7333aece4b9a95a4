# A jump of all clocks expired records

**Found by** a model, by reading; then shown on real processes.

**Symptom.** All three clocks jumped a day ahead, and records expired after 2 s under a `retention.ms` of 30 s.

**Cause.** Ages followed the median of the wall clocks alone.

**Fix.** A broker expires by the lowest offset that the median has had from its monotonic clock within `retention.ms`. That first fix
forgot the jump in a restart, so 0.3.3 stored it. [0.4.0](retention-time.md) expires nothing by the wall clocks instead.

**Test.** `RetentionHazardsTest.jumpOfAllClocksDeletesNothingEarly`, `jumpOfAllClocksBeforeARestartDeletesNothingEarly`.

**Cost.** Time in which a machine is suspended does not count, so records stay up to `retention.ms` longer, also after a restart. One small file.

**Two bugs of the stored jump,** found by an independent tester (a model) on real processes:

- The file created `metadata/` at feature version 1, so 0.1.0 refused the directory in a rollback. One host with a constant offset was enough. The write now
  waits for feature version 2 (`jumpIsStoredOnlyFromFeatureVersionTwo`). A restart before that forgets the jump; one test is expected to fail.
- A backward step during a restart discarded the whole jump if it exceeded the jump's age. Now it only reduces the jump
  (`jumpThatIsPartlyCorrectedDuringARestartDeletesNothingEarly`). A remainder below one minute counts as the restart's duration. After a full correction,
  records can stay longer by the time between the jump and the restart.

**Remainder.** No fix is possible for a jump while the brokers are down: their disks and clocks equal those after a real outage of that
length, in which the records are due. One test is expected to fail. Likewise a single broker that was down, or that stopped within 1 s of the
jump, expires early when it leads. Its peers could tell it, but only with a new field in their clock readings, and so a new feature version.
