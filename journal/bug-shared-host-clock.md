# One wrong clock expired records if two replicas shared its host

**Found by** an independent tester (a model); row D11.

**Symptom.** Two brokers on a host whose clock was eight days ahead deleted records of 20 s, once the third broker restarted.

**Cause.** `MedianClock` took any peer as a confirmation of its clock, and that contact also aged out the other host's reading.

**Fix.** Only a peer on another host counts, unless the cluster has one host.

**Test.** `MedianClockTest`.

**Cost.** Nothing expires by time while every other host is down. A broker that replicates only within its host keeps one more
connection, for a clock. The first version lacked that, and an independent tester (a model) showed that retention then stopped for good
(`SharedHostRetentionTest`).

**Attempts and remainder.** Still open: a broker that has heard no other host since its start stamps by its own clock. If that is
behind and later corrected, those records expire early. Waiting for another host would stop all writes of a two-host cluster after
a restart with one host down; a reading from the controller would be a fix. `brokerThatHasHeardNoOtherHostStampsNothingTooEarly`
is expected to fail.
