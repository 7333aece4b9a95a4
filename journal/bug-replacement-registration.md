# A replacement's registration let the old leader state an old high watermark

**Found by** an independent tester (a model), on real processes.

**Symptom.** A firewall cut off a running leader, and admitted another process with its `node.id`. A successor acknowledged a record after
200 to 400 ms, and the old leader then answered Fetch with the earlier high watermark. No record was lost.

**Cause.** `RegistrationHandler` took a refused probe for an ended process, and so skipped
[the 800 ms delay](bug-deposed-leader-high-watermark.md) that precedes the failure of such a broker.

**Fix.** The registration waits while `FailureDetector.mayAnswerAsLeader` holds. That includes a probe that another process answers, because an address
can move while the old process runs. If the old process keeps sending heartbeats, the new one stops as a duplicate.

**Test.** `ConsumerHazardsTest.leaderWhoseNodeIdAnotherProcessRegistersReportsNoEndOfTheLog`. `RegistrationTest` required a registration within 50 ms of a
power loss, which the controller cannot distinguish from a moved address. It now requires the delay there, and keeps the 50 ms after a kill and after the delay.

**Cost.** None after an observed exit or an announced stop. Otherwise a registration completes up to 1 s after the old process's last heartbeat,
or after the controller's activation, as when the whole cluster restarts after a crash.
