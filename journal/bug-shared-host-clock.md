# One wrong clock expired records if two replicas shared its host

**Found by** an independent tester (a model); row D11.

**Symptom.** Two brokers on a host whose clock was eight days ahead deleted records of 20 s, once the third broker restarted.

**Cause.** `MedianClock` took any peer as a confirmation of its clock, and that contact also aged out the other host's reading.

**Fix.** Only a peer on another host counts, unless the cluster has one host.

**Test.** `MedianClockTest`.

**Cost.** Nothing expires by time while every other host is down. A broker that replicates only within its host keeps one more
connection, for a clock. The first version lacked that, and an independent tester (a model) showed that retention then stopped for good
(`SharedHostRetentionTest`).

## Stamps that no other host confirmed

**Symptom.** A broker that had heard no other host since its start stamped by its own clock. If that was behind and later corrected,
those records expired early. So did the first records after a suspension, which stops the monotonic clock that the readings refer to.

**Fix.** Such a stamp is marked as provisional in its last digit, which every format already stores and copies. Nothing expires by it:
the batch waits for a later confirmed stamp, or for its [observed age](bug-retention-after-clock-error.md).

**Test.** `SharedHostRetentionTest`. Its check of the expiry, after restarts and under another leader, replaces an expected failure of
`MedianClockTest` that checked the stamp's value.

**Cost.** Three clock readings for each append. If a log ends in provisional stamps, each new epoch restarts those batches' retention.

**Attempts.** The first version also kept overdue confirmed batches before a provisional one, as another tester (a model) showed. The search
now passes up to 256 provisional stamps (`RetentionHazardsTest.provisionalStampDoesNotKeepEarlierRecords`).
Rejected by reading: waiting for another host stops all writes of a two-host cluster after a restart with one host down.
A reading from the controller needs a new message, and the controller can share the host.
