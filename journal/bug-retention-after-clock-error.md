# Retention stops after one of two clocks was ahead

**Found by** an independent tester (a model).

**Symptom.** With one broker down, a follower's clock was a year ahead for 5 s. Records that were appended after the correction
did not expire, even after a deletion of all earlier ones.

**Cause.** With two clocks the leader stamps by the later, and a log's stamps never decrease.

**Fix.** A leader also notes when its log held each offset, by its monotonic clock, and expires what it has held for `retention.ms`
(`ObservedAges`).

**Test.** `RetentionHazardsTest.recordsExpireAgainAfterOneOfTwoClocksWasAhead`.

**Cost.** About 17 observations for each led partition with `retention.ms`.

**Attempts and remainder.** The observations end with the epoch, so records are still kept longer if every epoch is shorter than
`retention.ms`; one test is expected to fail. Stamps that may decrease need another search in every release that opens the log. A
provisional stamp by the earlier clock would be exact, but a leader of 0.3.0 would expire records early by it.
