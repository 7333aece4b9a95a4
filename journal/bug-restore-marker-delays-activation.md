# Controllers with restore markers wait for an emptied broker

**Found by** the simulator, on 0.3.1.

**Symptom.** After all controllers restart, none becomes active. They report that their files are copies, and wait for a broker whose disk is empty. Nothing is lost.

| Seeds | Cause | End |
|---|---|---|
| 910003305, 910067611 | A controller that had started on an empty disk became the leader. It passes the leadership to one with original files, but only once in 30 s, and the leadership came back | By itself after 30 s. Both seeds pass with an interval of 10 s |
| 910006037 | Every controller has a marker after `cluster recover` on empty disks. They lost power after proposing the first activation, and before clearing the markers | A second `cluster recover` |

**Fix** of the second case, which seed 385 also showed in the test suite. A leader clears its marker once it may act, before it writes its first entry. It needs no
less evidence than before, and a copy of those files is still recognized by their creation time. Seed 385 passes with it.

That left a window (row H20): followers could sync the first entry before the leader had replaced its marker. A sync in the leader's own
write order would not close it, because the leader sends an entry before it syncs it. The leader now becomes active only once the replacement is durable.

**Fix** of the first case (row T10). A shorter interval would only have shortened the wait, and a leader must last 10 s to log why it waits if all controllers are restored.
Each status now says whether its sender's files are a copy, so the leader passes the leadership only to a controller with original files, and the interval is gone.
A peer of an earlier release counts as original, and passes the leadership back at most once in 30 s.

**Test.** In `RestoredControllersTest`, `powerLossAtTheFirstActivationNeedsNoSecondRecovery`, `powerLossBeforeTheLeaderSyncsItsFirstEntryNeedsNoSecondRecovery` and
`controllerOnItsOriginalFilesBecomesActiveSoonAfterAFailedTransfer`. `secondRecoveryEndsTheWaitForAnEmptiedBroker` shows that a backup from that moment still waits.

**Cost.** One sync and one tick before the first activation on copied or recovered files.
