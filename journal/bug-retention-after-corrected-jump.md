# Retention stopped after a jump of all clocks was corrected

**Found by** an independent tester (a model).

**Symptom.** Nothing that was appended during or after the jump expired until the leader changed.

**Cause.** An observation of `ObservedAges` from during the jump had a future time, and blocked the later ones.

**Fix.** The observations restart when the oldest is in the future.

**Test.** `ObservedAgesTest`.

**Cost.** Those records stay for up to one more `retention.ms`.
