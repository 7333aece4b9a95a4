# Intact batches stayed unreadable after their references were lost

An independent tester (a model) showed this on real processes (D28). The same sector of references was zeroed on all replicas. The
extents were intact, but the repair never ended.

**Cause.** Salvage followed only surviving references.

**Fix.** If no replica has a batch, `ExtentSearch` looks for the partition's append entries in the extents between the intact
references. It refuses two different batches for one offset. Walking the frames was rejected: they span files, and freed blocks
break their checksums. An entry that begins in the previous WAL file is not found.

**Test.** `DamagedFileTest.batchesWhoseReferencesAreLostOnAllReplicasAreFoundInTheExtents`.

**Cost.** One scan of those extents per lost range, which occupies a reader thread.
