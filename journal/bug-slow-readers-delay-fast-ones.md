# Slow readers of large batches delayed fast ones

Row H36. An independent tester, a model, measured it after [an earlier fix](bug-large-fetch-livelock.md).

**Cause.** All responses above 2 MiB waited in one queue for memory that slow readers held for seconds. A wait that timed out after 10 s began again at the tail.

**Fix.** A connection whose last large response left within 250 ms overflows into a further 24 MiB when the common share is full (`UnsentResponses`). One slow transfer ends that.
A reservation keeps its position in the queue across an empty response.

**Options.** Fair queueing by bytes only reorders grants, and frees nothing that slow readers hold. Confining fast readers to their share would have cut ordinary replays from 64 to 24 MiB.

**Limit.** A new connection waits once in the common queue.

**Tests.** `FetchFairnessTest.fastReaderOfLargeBatchesDoesNotWaitForSlowOnes`, `readerWaitsAgainAfterASlowTransfer` and `readerKeepsItsQueuePositionAfterTheTimeout`.
