# `produce` expired its own backlog

**Found by** an independent tester (a model); row D36.

**Symptom.** 40 MB over a round trip of 60 ms failed on a healthy cluster, left holes, and named a line that was in the log.

**Cause.** The command filled the 32 MiB buffer at once, and the delivery timeout runs from `send`. It reported the failure that
came first in time.

**Fix.** `SendWindow` admits what the cluster acknowledges in a tenth of that timeout. The lowest failed line is reported, and
later records are aborted. A repeated `--header` key, which kept only its last value, keeps all.

**Test.** `ClientCommandTest.produceSendsABacklogThatTakesLongerThanTheDeliveryTimeout`.

**Cost.** About ten round trips until the window is open, and at most 4 MiB in flight.

**Attempts and remainder.** A fixed window would only have moved the rate below which the backlog expires. The first
version counted `linger.ms` as latency, and never grew (an independent tester, a model; `SendWindowTest`).
