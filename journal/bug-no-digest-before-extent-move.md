# The retry of a large batch failed if it was deleted before its checkpoint

**Found by** the simulator. A plain retry of a deleted batch got `INVALID_RECORD` instead of its offset, without any damage.

**Cause.** One checkpoint wrote references to new extents and dropped their segment. An extent moves to its path only after the
checkpoint, so the read for the digest found no file.

**Fix.** Such a segment is dropped by the next checkpoint. The first version did not mark the log as changed, so an idle log kept the segment.

**Test.** `DeletedBatchMatchTest.largeBatchThatIsDeletedBeforeItsCheckpointGetsItsDigest`.

**Cost.** That space is freed about 5 s later.
