# The refusal after an abort made KafkaJS lose and duplicate records

- **Found by:** an independent tester, a model, in the [rule for late requests](request-order.md). No release had it.
- **Symptom:** Without any fault, the transaction after an abort lacked one record and had another twice. With concurrent sends, later transactions failed.
- **Cause:** The leaders with an abort marker disconnected the producer. KafkaJS then partitions a `send()` again, and resends only the failed leader's share. A retriable error has the same effect.
  `RefusedRequestTest` missed it, because it sends one record at a time to one partition.
- **Fix:** No Produce of version 7 from an unnamed client is refused for its age. KafkaJS's TxnOffsetCommit gets its error without a disconnect, and its retry is accepted.
- **Test:** `LateRequestScenarioTest.answerSuitsTheClient`.
- **Cost:** For such clients, which include aiokafka, a late batch can still join the transaction after an abort (`batchThatKafkaJsAbandonedBeforeAbortingJoinsNoLaterTransaction`). So can [some late TxnOffsetCommits](bug-second-late-offset-commit.md).
