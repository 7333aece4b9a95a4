# `cluster verify` compared caches instead of files

An independent tester (a model) showed this on real processes (D40). With two of three copies destroyed on disk, the command
reported identical replicas.

**Cause.** `RangeChecksummer` read through the tail cache.

**Fix.** It reads checkpointed batches from their files. Later ones still come from the cache.

**Test.** `DamagedFileTest.readOfStoredBatchesFindsDamageBehindTheCache`.

**Cost.** Up to 480 MiB more reads per broker and run.

**Open.** A second tester destroyed two WAL copies of a batch before its checkpoint, and the command still succeeded. A checkpoint before
the comparison would rewrite them from the cache; that was not tried. `readOfStoredBatchesFindsDamageInTheWal` is expected to fail.
