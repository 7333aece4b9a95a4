# An acknowledged change was executed again, after a later one

**Found by** an independent tester (a model), with 3 s of packet loss between a broker and the controllers.

**Symptom.** `retention.ms=1000` and then `-1` were both acknowledged. Seconds later the value was 1000 again, and 20 records were deleted.

**Cause.** The broker closed its silent connection and resent the request on a new one. The kernel then delivered the first copy, and the controller
still read the old connection.

**Fix.** At the first heartbeat on a connection, the controller closes that broker's earlier ones.

**Test.** `ChangeOrderTest.ignoresCopyOfResentChangeOnReplacedControllerConnection`.

**Cost.** None.

**Lead, not run.** The old connection is still read if its controller loses and regains the leadership within 10 s, and the copy arrives before the broker's
next heartbeat there.
