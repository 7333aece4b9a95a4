# `consume` printed nothing over a slow link

**Found by** an independent tester (a model).

**Symptom.** At 20 Mbit/s it printed none of 19,800 records, and exited with 0 after `--idle-timeout`.

**Cause.** No response of 2 MiB arrived within its request timeout of 1.2 s.

**Fix.** It asks for at most 256 KiB. A single batch that takes longer than that timeout still never arrives, which the manual now states.

**Test.** `CommandNetworkTest.consumeReadsABacklogOverASlowLink`.

**Cost.** A lower rate on links with a long round trip.
