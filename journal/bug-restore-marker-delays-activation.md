# Controllers with restore markers wait for an emptied broker (open)

**Found by** the simulator, on 0.3.1.

**Symptom.** After all controllers restart, none becomes active. They report that their files are copies, and wait for a broker whose disk is empty. Nothing is lost.

| Seeds | Cause | End |
|---|---|---|
| 910003305, 910067611 | A controller that had started on an empty disk became the leader. It passes the leadership to one with original files, but only once in 30 s, and the leadership came back | By itself after 30 s. Both seeds pass with an interval of 10 s |
| 910006037 | Every controller has a marker after `cluster recover` on empty disks. They lost power after proposing the first activation, and before clearing the markers | A second `cluster recover` |

**Not fixed.** A shorter interval only shortens the first wait, and a leader must last 10 s to log why it waits if all controllers are restored. In the second case,
the files equal a backup from that moment, so acting on them could lose metadata.

**Test.** In `RestoredControllersTest`, `controllerOnItsOriginalFilesBecomesActiveSoonAfterAFailedTransfer` and `powerLossAtTheFirstActivationNeedsNoSecondRecovery`
are expected to fail. `secondRecoveryEndsTheWaitForAnEmptiedBroker` shows the workaround.
