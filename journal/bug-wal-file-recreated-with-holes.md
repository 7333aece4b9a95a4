# A deleted WAL file returned with holes

An independent tester (a model) showed this on real processes (D23). After WAL files were deleted twice or truncated under running
brokers, large batches were unreadable on all replicas.

**Cause.** Opening a WAL file created it, later writes gave it its full size, and a checkpoint adopted it. Likewise, a quarantine
file that was deleted while it was written lost its earlier batches.

**Fix.** A WAL file is opened without creation. A truncated one does not get its last block before it is restored, and an adopted
one is verified after its move. A quarantine file that has become shorter is written again.

**Test.** `ExtentAdoptionTest`, `DamagedFileTest`.

**Cost.** Writes can wait up to 750 ms for the restoration of such a file.
