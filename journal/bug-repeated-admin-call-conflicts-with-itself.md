# A repeated admin call reports its own change as a conflict (open)

- **Found by:** an independent tester, a model (`admin-call-reports-own-change-as-conflict`).
- **Symptom:** While brokers froze for 3 s, Java's `createTopics` failed with `TopicExistsException`, and `deleteTopics` with `UnknownTopicOrPartitionException`, for names that no other client used. Kafka keeps the connection through such a pause.
- **Cause:** The watchdog disconnects the client after the controller has executed the change, and Java repeats it at another broker. The requests carry no ID.
- **Attempt:** `repeat-creations` of `experiments/client-workarounds` gives a creation the reply of an earlier one from the same address and `client.id` within 10 s. In the case `creation`, two clients with the default ID
  then both succeeded in creating one topic. Today and on Kafka, the second gets `TOPIC_ALREADY_EXISTS`. A false success is worse, since its caller would rely on partitions and settings that the topic lacks.
  Only the frozen broker knows that the first response was lost.
- **Test:** `ChangeOrderTest.acceptsCreationThatItsClientRepeatsAfterLosingTheResponse`, expected to fail.
