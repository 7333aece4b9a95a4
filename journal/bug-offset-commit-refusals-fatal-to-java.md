# Refusals of TxnOffsetCommit were fatal to a Java producer

- **Found:** An independent tester, a model: M4 of `interactions/findings.md`, by reading.
- **How it showed:** At a memory limit, or for an offset below a release, the producer had to be closed instead of aborting.
- **Cause:** The handler of kafka-clients 4.4 takes `INVALID_TXN_STATE`, `OFFSET_OUT_OF_RANGE` and `INVALID_COMMIT_OFFSET_SIZE` as fatal.
- **Fix:** From version 4 on, they become `TRANSACTION_ABORTABLE`. Earlier versions lack that code, and keep theirs.
- **Test:** `AbortableCommitTest`.
- **Options and remainder:** A status of its own for the heap limit between brokers would need a new format, and give the client the same code.
