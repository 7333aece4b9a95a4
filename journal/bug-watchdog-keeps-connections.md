# The watchdog kept every closed connection

Row F15. An independent tester (a model) found it.

**Symptom.** It ran for a minute after its broker was killed, and ended for good after 2.3 million connections.

**Cause.** It listened to the channel's close future, which never completes for a plaintext epoll socket.

**Fix.** `KafkaListener` reports each close. A watchdog that ends is restarted after 1 s, doubling to 60 s, and gets the open connections.

**Tests.** `KafkaListenerTest.reportsEachCloseToTheAcceptListener`, `ServerMainTest.restartsWatchdogThatHasEnded`.

**Cost.** One string per open connection.
