# Retention stops after one of two clocks was ahead (open)

**Found by** an independent tester (a model).

**Symptom.** With one broker down, a follower's clock was a year ahead for 5 s. Records that were appended after the correction
did not expire, even after a deletion of all earlier ones.

**Cause.** With two clocks the leader stamps by the later, and a log's stamps never decrease.

**Fix.** None was tried. Retention finds its offset by binary search over ascending stamps, in the cache and in the stored marks,
so lower stamps need another search.

**Test.** `RetentionHazardsTest.recordsExpireAgainAfterOneOfTwoClocksWasAhead` is expected to fail.

**Cost.** None. Records are only kept longer.
