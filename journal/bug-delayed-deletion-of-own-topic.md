# A delayed deletion removed the topic that the same application had recreated

**Found by** a model that read the code; a regression of 0.3.1, from [this fix](bug-admin-client-conflicts-with-itself.md).

**Symptom.** A DeleteTopics of KafkaJS timed out. The application deleted the topic over another connection, created it again and wrote to it. The first
request then arrived, and deleted the new topic. This was run on real processes.

**Cause.** Every client but Java's and librdkafka could override changes from its own address and `client.id`, if it stayed connected for 2 s.
KafkaJS stays connected after a timeout.

**Fix.** A deletion overrides nothing, as in 0.3.0, unless it can be aiokafka's: version 3, no software name, and not the default `client.id` of sarama or
kafka-python. The other clients send their topic changes to one broker, and KafkaJS repeats a refused deletion. kafka-python 2.3 fails in its own retry, and raises
`NodeNotReadyError`; a second call succeeds.

**Failed attempt.** To avoid that error, 0.3.2 let kafka-python override if its connection was idle for less than the request's timeout. An independent
tester (a model) lost a recreated topic that way, after a connection reset and with `timeout_ms` above `request_timeout_ms`. 0.3.3 removes the exception.

**Test.** `DelayedAdminRequestTest.delayedDeletionKeepsTopicThatTheSameClientRecreated`, `aiokafkaDeletesItsRecreatedTopicOverAnOlderConnection`,
`deletionWithinItsTimeoutKeepsTopicThatKafkaPythonRecreated`.

**Cost.** One `NOT_CONTROLLER` for deleting a topic that another connection created since this one was opened.

**Remainder.** aiokafka 0.10 sends each request to a random broker, and raises no error for a refusal. Take connections X and Y, a deletion and a
creation on Y, and then a deletion that arrives on X. The brokers receive the same bytes at the same times whether it was sent first and delayed, or last.
Only the disconnect after a timeout differs, and that can be delayed too; the broker waits 2 s for it. `delayedDeletionKeepsTopicThatAiokafkaRecreated` is
expected to fail. kafka-python, and sarama without ApiVersions, look like aiokafka if they have their own `client.id`.
Refusing only on connections that were idle for the request's timeout would silently drop the deletions of long-lived aiokafka clients.
