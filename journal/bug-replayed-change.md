# An acknowledged change was executed again, after a later one

**Found by** an independent tester (a model), with 3 s of packet loss between a broker and the controllers.

**Symptom.** `retention.ms=1000` and then `-1` were both acknowledged. Seconds later the value was 1000 again, and 20 records were deleted.

**Cause.** The broker closed its silent connection and resent the request on a new one. The kernel then delivered the first copy, and the controller
still read the old connection.

**Fix.** At the first heartbeat on a connection, the controller closes that broker's earlier ones.

**Test.** `ChangeOrderTest.ignoresCopyOfResentChangeOnReplacedControllerConnection`.

**Cost.** None.

**After two failovers.** A model found by reading, and the simulator confirmed, that the old connection was still read if its controller lost and regained
the leadership within 10 s, and the copy arrived before the broker's next heartbeat there. A controller now closes the brokers' connections when it stops
being active, so a request is executed only in the activation for which it was sent. Brokers reconnect within 300 ms.
The test is `ChangeOrderTest.ignoresCopyOfResentChangeFromAnEarlierActivationOfTheController`.
