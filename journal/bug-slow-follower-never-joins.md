# A slow follower never joined the ISR under load

**Found by** an independent tester (a model), by reading; then shown in the simulator.

**Symptom.** With 300 ms of delay and continuous writes, a restarted follower stayed outside the ISR, and a reassignment never completed.

**Cause.** The high watermark of a busy partition is always ahead of a follower that commits do not wait for. They waited only for
one that reached the log end within 250 ms, although a member may take 1 s.

**Fix.** Commits also wait for a follower that has reached each log end within `replication.stall.timeout.ms` for 5 s.

**Test.** `SlowLinkTest`.

**Cost.** That follower now sets the commit latency, until the controller marks it as slow.

**Remainder.** Another tester (a model) found that round trips of 300 and 600 ms work, but that at 800 ms a follower never connects, as in
0.3.0: its timeout of 1.5 s includes the handshake. No fix was tried; `followerKeepsItsFirstConnectionAfterASlowHandshake` is expected to fail.
