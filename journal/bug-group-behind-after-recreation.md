# `GroupBehind` fired after a topic was recreated

**Found by** an independent tester (a model).

**Symptom.** A group that had committed all 5 records was reported 95 behind.

**Cause.** The rule used the old topic's high watermark of five minutes before.

**Fix.** It ignores a high watermark that is above the present one.

**Test.** `AlertRuleTest`.

**Cost.** None.
