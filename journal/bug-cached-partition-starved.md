# A cached partition starved during another's replay

Row F13. An independent tester (a model) found it.

**Symptom.** A partition was left out of 284 consecutive Fetch responses.

**Cause.** Batches from disk were counted before all cached ones, whatever the rotation. Among concurrent disk reads, the first to complete
won.

**Fix.** Both kinds are selected in the order of the rotation, and the first cursor's read is always kept.

**Tests.** `FetchFairnessTest.cachedPartitionAlternatesWithReplayFromDisk`.

**Cost.** A batch that no longer fits is read again.
