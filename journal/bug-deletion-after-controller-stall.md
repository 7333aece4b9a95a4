# A deletion took effect long after its timeout

**Found by** an independent tester, a model.

**Symptom.** The disks of two controllers stalled for 60 s. `deleteTopics` timed out after 30 s, and the topic was deleted when the stall ended, with 100 later records.

**Cause.** Only the broker timed the request out. The controller queued it without a deadline, and an appended entry commits whenever the quorum returns.

**Fix.** Each change is first checked in an entry of its own, and sent only once that has committed. It carries a deadline on the controller's clock.
Sending the remaining timeout instead would omit the time in transit.

**Test.** `DelayedAdminRequestTest.deletionThatTimesOutWhileTheQuorumCannotWriteNeverTakesEffect`, `ChangeOrderTest.eachNewControllerExecutesOnlyChangesThatPrecedeTheirDeadline`,
and the mutation `LATE_CHANGE_ENTERS_STALLED_LOG`.

**Cost.** One more quorum write for each administrative request. A request that cannot start within its timeout, or 25 s, is no longer executed afterwards.

**Remainder.** No append can be withdrawn, so a stall between the two entries still commits late: `deletionTakesNoEffectAfterItsTimeoutWheneverTheControllersStall` is expected to fail.
