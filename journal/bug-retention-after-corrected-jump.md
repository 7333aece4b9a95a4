# Retention stopped after a jump of all clocks was corrected

**Found by** an independent tester (a model).

**Symptom.** Nothing that was appended during or after the jump expired until the leader changed.

**Cause.** An observation of `ObservedAges` from during the jump had a future time, and blocked the later ones.

**Fix.** Observations with a future time are removed. The first fix tested only the oldest, so it worked only in a partition that was empty before the
jump, as another independent tester (a model) showed.

**Test.** `ObservedAgesTest`.

**Cost.** Those records stay for up to one more `retention.ms`.
