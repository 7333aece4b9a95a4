# A controller with a later snapshot crashed a restored leader

**Found by** the simulator: seeds 910068089 and 910074124 of 0.3.1.

**Symptom.** The controllers were restored from backups of different ages. The leader stopped with a `NullPointerException` in MicroRaft.

**Cause.** A follower acknowledges its own commit index if that exceeds the request's previous index. The leader took it for a match, and
then read an entry beyond its log.

**Fix.** The leader drops such an acknowledgement, and logs an error that names `cluster recover`. The brokers' copies decide whether the
restored log may act, as they do when the later entries are not in a snapshot.

**Test.** `RestoredControllersTest.controllerWithLaterSnapshotDoesNotCrashRestoredLeader`. On 0.3.1 with only this fix, seed 910074124 passes.
Seed 910068089 no longer crashes, but fails the progress check: both followers are ahead, so no controller becomes active. That wait is correct, because
the controllers have committed different logs. After `cluster recover`, which the simulated operator does not run in this state, the seed passes every check.

At first only the leader's log named that command. `WaitReporter` now passes the reason to the brokers, for `cluster health`:
`brokersNameTheRemedyIfAllFollowersAreAheadOfRestoredLeader`.

**Cost.** That controller counts for no majority until the recovery.
