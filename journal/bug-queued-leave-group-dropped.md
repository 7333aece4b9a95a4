# A disconnect drops a queued LeaveGroup

**Found by** an independent tester (a model), who followed another's stalled consumers. 0.3.2 has it too.

**Symptom.** After one member was killed, classic librdkafka groups whose members lived for less than the session timeout of 45 s read nothing for 133 to 234 s.
Apache Kafka 4.1 took 44 to 46 s.

**Cause.** A member that closes during a rebalance sends LeaveGroup behind its pending JoinGroup, and disconnects after 5 s. `Session.releaseState`
discards queued requests, so the member enters the next generation and stays for a session timeout.

**Fix.** At a client's disconnect, `Session.handleClose` starts the first queued LeaveGroup, which passes the usual authorization. One that names a
member only by its instance ID is dropped, because it could remove that instance's next member.

**Test.** `GroupHandlerTest.executesLeaveGroupThatIsQueuedAtADisconnect`, and `dropsQueuedLeaveGroupWithoutMemberIdAtADisconnect`.
