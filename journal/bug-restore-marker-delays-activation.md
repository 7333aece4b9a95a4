# Controllers with restore markers wait for an emptied broker (partly open)

**Found by** the simulator, on 0.3.1.

**Symptom.** After all controllers restart, none becomes active. They report that their files are copies, and wait for a broker whose disk is empty. Nothing is lost.

| Seeds | Cause | End |
|---|---|---|
| 910003305, 910067611 | A controller that had started on an empty disk became the leader. It passes the leadership to one with original files, but only once in 30 s, and the leadership came back | By itself after 30 s. Both seeds pass with an interval of 10 s |
| 910006037 | Every controller has a marker after `cluster recover` on empty disks. They lost power after proposing the first activation, and before clearing the markers | A second `cluster recover` |

**Fix** of the second case, which seed 385 also showed in the test suite. A leader clears its marker once it may act, before it writes its first entry. It needs no
less evidence than before, and a copy of those files is still recognized by their creation time. Seed 385 passes with it.

By reading, a power loss between the sync of that entry and the replacement of the marker still needs the second recovery. A further sync for it was written, and
withdrawn without a test.

**Not fixed** for the first case. A shorter interval only shortens the wait, and a leader must last 10 s to log why it waits if all controllers are restored.

**Test.** In `RestoredControllersTest`, `powerLossAtTheFirstActivationNeedsNoSecondRecovery`. `secondRecoveryEndsTheWaitForAnEmptiedBroker` shows that a backup from that
moment still waits. `controllerOnItsOriginalFilesBecomesActiveSoonAfterAFailedTransfer` is expected to fail.

**Cost.** None.
