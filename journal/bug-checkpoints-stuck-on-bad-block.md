# One bad block or inode stopped all checkpoints

An independent tester (a model) showed this on real processes (F21). An unreadable block at the end of an index or a manifest
copy, or a bad segment inode, made a checkpoint retry forever. The log named no path.

**Cause.** A failed write was repeated unchanged, and a checkpoint needs all logs.

**Fix.** After a media error, an index is deleted, a segment is ended, and the manifest gets a snapshot. Write errors name their
path, and become errors in the log after 25 s. A repair that waits 30 s for its checkpoint fails the broker. Failing it for any
stuck checkpoint was rejected, because that turns a delay into a read outage.

**Test.** `DamagedFileTest`.

**Cost.** None.

**Still open.** Another tester (a model) showed that a bad inode of a directory, or of a manifest, identity or WAL file, still
disables that broker. Their names are fixed or must be removed, and the kernel refuses both replacement and deletion, so the
file system needs `fsck`. Continuing with one manifest copy was not tried: recovery tells a torn entry from a lost one by the
second. `DamagedFileTest.checkpointsContinueWithACorruptInodeOfOneManifestCopy` is the expected failure.
