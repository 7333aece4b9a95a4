# A stale extent replaced new batches after a restore

An independent tester (a model) showed this on real processes (D21). A broker was restored from a backup whose `logs/` was copied
after its manifest. Large batches that it stored afterwards were unreadable after the next checkpoint.

**Cause.** Extent IDs continue from the manifest. `Extent.moveFiles` took an existing target for an earlier move, and deleted the
WAL file.

**Fix.** Start-up quarantines the extents whose IDs the checkpoint has not assigned. A checkpoint renames over the target, and
verifies the result before it releases the cache. Comparing headers alone would not do: they repeat after a restore.

**Test.** `ExtentAdoptionTest`. The simulator restores directories that were copied file by file.

**Cost.** One read of a block per extent, and three directory listings at start-up.
