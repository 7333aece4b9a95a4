# `cluster verify` compared caches instead of files

An independent tester (a model) showed this on real processes (D40). With two of three copies destroyed on disk, the command
reported identical replicas.

**Cause.** `RangeChecksummer` read through the tail cache.

**Fix.** It reads checkpointed batches from their files.

**Test.** `DamagedFileTest.readOfStoredBatchesFindsDamageBehindTheCache`.

**Cost.** Up to 480 MiB more reads per broker and run.

**Second fix.** Another tester (a model) destroyed two WAL copies of a batch before its checkpoint, and the command still succeeded.
`WalVerifier` now compares the whole uncheckpointed WAL with the cache, because a replay needs every frame. A difference fails the read and
starts a checkpoint. A checkpoint before each read was rejected: under load it would take one per partition.
`readOfStoredBatchesFindsDamageInTheWal` fails without the fix. A pass reads up to 480 MiB, and is reused for four times its duration.
