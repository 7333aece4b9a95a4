# A batch of an aborted transaction joined the next one

- **Found by:** known from reading; an independent tester, a model, showed it on real processes.
- **Symptom:** `read_committed` delivered a record that its producer had aborted.
- **Cause:** Protocol 1 keeps the epoch. A batch that was never stored has the next sequence, and the next transaction had added its partition. TxnOffsetCommit and WriteTxnMarkers had the same gap.
- **Fix:** An abort marker is a change in the [rule for late requests](request-order.md).
- **Test:** `LateRequestScenarioTest`. Simulated producers now abandon a batch or an offset commit, and abort in the same epoch. `LATE_BATCH_IS_ACCEPTED` fails 6 of 60 seeds.
  `DELAYED_OFFSET_COMMIT_IS_ACCEPTED` fails 4 of 60, and none without that trigger.
- **Cost:** One retry per leader after each abort or leader change, for producers of protocol 1.
