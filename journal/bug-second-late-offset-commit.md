# KafkaJS's second late TxnOffsetCommit passed for the retry of its first (partly open)

**Found by** a model's reading of the rule for late requests, and shown in the simulator.

**Symptom.** Two transactions timed out on `sendOffsets` and aborted. Both requests arrived late, and the second one's offsets committed with a later transaction.

**Cause.** KafkaJS keeps its connection after a timeout, and any TxnOffsetCommit after a refused one counted as its retry.

**Fix.** A retry must equal the refused request, and arrive after the refusal. A client that still waits meets both conditions.

**Test.** `LateRequestScenarioTest.offsetsThatKafkaJsAbandonedTwiceJoinNoLaterTransaction`.

**Cost.** One hash of each such request.

**Open.** Equal requests of which the second arrives after the refusal (`equalOffsetsThatArriveAfterTheRefusalJoinNoLaterTransaction`). Those are the bytes and times of a retry.
A minimum delay would reject clients with a short `initialRetryTime`, and a network can add any delay.
