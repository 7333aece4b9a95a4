# `consume --group` committed records that it never printed

**Found by** an independent tester (a model); row D35.

**Symptom.** After retention had passed the committed offset, the command printed nothing, committed the log end and exited with
0.

**Cause.** The consumer ran with `auto.offset.reset=latest`.

**Fix.** It runs with `none`, and `ConsumerPositions` seeks only where that skips nothing. A partition that is added while it runs
had the same mistake, and now starts at its beginning.

**Test.** `ClientCommandTest.consumeFailsInsteadOfSkippingToTheEndAfterADeletion`.

**Cost.** A script that relied on `--from-beginning` to pass expired records now needs `group reset-offsets`.
