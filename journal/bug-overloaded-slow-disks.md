# An overload of slow disks shrinks ISRs (open)

**Found by** an independent tester (a model).

**Symptom.** Three modelled disks of 30 MB/s under an offered 50 MB/s had 44 to 100 ISR shrinks in 30 s. Disks of 60 MB/s had none.

**Cause**, from reading. The backlog is limited in bytes, and the timeouts in time. One WAL frame can take over a second, and longer beside
a checkpoint. The leader then removes the follower, or the controller fails the broker.

**Attempts.** Neither was kept.

| Change | Shrinks in each run |
|---|---|
| A follower's sync may take three times the leader's own slowest | 3; with a longer limit on its lag too, 35, 72, 66 and 25 |
| Also limit the unsynced bytes to 200 ms of the measured WAL rate | 0 and 45; in the second, one write still took 1.7 s |

Pacing the checkpoint's writes, and the followers' credit, by the measured rate is left to try.

**Test.** `BackpressureTest.syncOverASecondKeepsTheIsrIfTheLeadersSyncWasAlmostAsSlow` is expected to fail.
