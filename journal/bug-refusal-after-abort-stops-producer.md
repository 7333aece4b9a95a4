# The refusal after an abort stopped two kinds of producer for good

- **Found by:** an independent tester, a model, in the first version of the [rule for late requests](request-order.md). No release had it.
- **Symptom:** After one abort, KafkaJS with the client ID `producer-1` failed every `sendOffsets`, and kafka-python with an `api_version` below 2.1 hung in it.
- **Cause:** Both got a bare disconnect. The first was taken for an old Java client; it then aborted, which caused the next refusal. The second was exempt only in version 2 of the request.
- **Fix:** The client ID no longer matters for the errors that KafkaJS needs, and other clients get a retriable error before the disconnect. kafka-python is exempt in every version.
- **Test:** `LateRequestScenarioTest.answerSuitsTheClient`.
- **Cost:** None.
