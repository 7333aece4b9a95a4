# A frame of length 0 dropped the answers to earlier requests

Row N13. An independent tester (a model) found it.

**Cause.** The transport closed the connection on any invalid length prefix, without asking the session.

**Fix.** It discards further input and passes an empty request to the session, which closes the connection in order.

**Tests.** `KafkaListenerTest.answersEarlierRequestsBeforeClosingForAnInvalidLength`.

**Cost.** None.
