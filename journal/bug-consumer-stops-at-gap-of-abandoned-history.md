# A consumer stopped at an offset gap that only the uploads had

**Found by** the simulator's new restore seeds, in 2 of the first 200.

**Symptom.** Fetch returned nothing, without an error and forever, after a restored leader had continued after uploads with a gap.

**Cause.** Once the metadata had any gap, a Fetch omitted all gap batches, but skipped only the offsets of known gaps.

**Fix.** It omits only the gap batches that end in a known gap. Clients skip the others as empty batches.

**Test.** `RestoredHistoryTest.consumerPassesGapOfAbandonedHistory`.

**Cost.** Tools count such a gap as records.
