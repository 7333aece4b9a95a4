# KafkaJS could not commit after its coordinator had moved

- **Found by:** an independent tester, a model.
- **Symptom:** After a clean stop of one broker, 5 of 12 producers failed with "Closed connection", and could neither commit nor abort. A `sendOffsets` that began a transaction failed too.
- **Cause:** The new coordinator closed older connections and expected a retry. KafkaJS repeats neither EndTxn nor AddOffsetsToTxn.
- **Fix:** A new leadership alone does not refuse those two requests in version 1 from an unnamed client. KafkaJS continues only in a new epoch after a failed EndTxn, which fences the copy.
  Trusting a preceding FindCoordinator is unsafe, since it can be delayed too.
- **Test:** `LateRequestScenarioTest`, `RefusedRequestTest`.
- **Cost:** An unnamed client with its own client ID that does repeat EndTxn version 1 loses that [protection](request-order.md#verdicts) across a failover.
