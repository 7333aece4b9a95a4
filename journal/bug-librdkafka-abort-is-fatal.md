# librdkafka's abort is fatal if its transaction never began (reduced, still open)

- **Found by:** an independent tester, a model (`librdkafka-abort-is-fatal-after-coordinator-failure`).
- **Symptom:** An AddPartitionsToTxn is lost with its coordinator, or refused. The application aborts, and gets the fatal `INVALID_TXN_STATE`. No record is lost.
- **Cause:** The client sends EndTxn once it has *sent* that request. By its change log, version 2.17 first completes it.
- **Fix:** In protocol version 1, the coordinator accepts an abort from a producer epoch that has had no transaction. It logs an empty one, as in version 2. It already accepted an abort after an abort.
- **Open:** The abort after a commit, which is the tester's case.

| Cases `abort` and `lost_commit` of `experiments/client-workarounds` | First transaction | After a commit | The commit's response is lost, and the coordinator's name does not resolve |
|---|---|---|---|
| Kafka 4.4 | Fatal | Fatal | Not run |
| Before | Fatal | Fatal | Not run |
| Now | Aborted | Fatal | Fatal |
| `accept-aborts`, rejected | Aborted | Aborted | **The abort succeeds, and the record is committed** |

The wrong guess was that librdkafka never aborts once it has sent a commit. It asks for an abort after any error that it does not know, such as `_RESOLVE`. The application would then repeat a committed transaction.
The coordinator receives the same requests in both cases.

- **Tests:** `TransactionCoordinatorTest.*AbortOfVersion1*`, of which one is expected to fail.
- **Left to try:** Accepting the abort if the coordinator has refused an addition since the commit. That would not cover a lost one.
