# A delayed admin request undid a later one

**Found by** an independent tester (a model); row D10.

**Symptom.** A timed-out `retention.ms=1000` overrode a later `-1`, and a timed-out deletion removed the recreated topic.

**Cause.** A broker checked only once whether the client had disconnected. A retransmitted request arrives before its FIN, librdkafka keeps
the connection open, and requests also waited for the controller.

**Fix.** Each request carries its connection and the metadata index at which that was accepted. The controller refuses a conflict with a
change that another connection made since. Requests of closed connections are not sent.

**Test.** `ChangeOrderTest`, `DelayedAdminRequestTest`.

**Cost.** A fresh request on an old connection looks the same, and gets one `NOT_CONTROLLER`. A request with several changes takes one more
round trip. Feature version 3 replicates the changes.

**Attempts and remainder.** Closing the connection made the admin client of kafka-python unusable, so its index is renewed instead.
It also had 9 of 20 consecutive setting changes refused, because it picks a random connection. Its own settings and ACLs now wait 2 s for a
disconnect instead; `kafkaPythonWhoseDisconnectIsDelayedDoesNotReplaceItsLaterSetting` is expected to fail.
Waiting for a FIN does not help with librdkafka. A connection's last response proves nothing about a pipelined
request. [Requests that conflict with no change](bug-delayed-purge.md) have another rule.

**Long-lived librdkafka clients** got that refusal in plain use, for example for deleting a topic that another client had created. Accepting it would also
accept a delayed deletion. Closing such a client's idle connection after another's change was built and undone: an independent tester (a model)
showed that 24 of 80 unrelated requests crossed the close and failed. The refusal stays.
