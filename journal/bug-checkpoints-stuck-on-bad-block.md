# One bad block or inode stopped all checkpoints

An independent tester (a model) showed this on real processes (F21). An unreadable block at the end of an index or a manifest
copy, or a bad segment inode, made a checkpoint retry forever. The log named no path.

**Cause.** A failed write was repeated unchanged, and a checkpoint needs all logs.

**Fix.** After a media error, an index is deleted, a segment is ended, and the manifest gets a snapshot. Write errors name their
path, and become errors in the log after 25 s. A repair that waits 30 s for its checkpoint fails the broker. Failing it for any
stuck checkpoint was rejected, because that turns a delay into a read outage.

**Test.** `DamagedFileTest`.

**Cost.** None.

**Second fix.** Another tester (a model) showed that a bad inode of a manifest, identity or WAL file still disabled that broker: the kernel
refuses both replacement and deletion. The broker now continues with the other copy, and leaves such a WAL file in place. With one
manifest copy a torn entry would look like a lost one, so each checkpoint then writes a snapshot, of up to 15 MB.
`checkpointsContinueWithACorruptInodeOfOneCopy` and `WalSalvageTest.damagedUnusedFileLosesNothing` fail without it.

**Still open.** A bad inode of a directory needs `fsck`. Another path for a partition's segments would need a new manifest field, which
earlier releases cannot read. `checkpointsContinueWithAnUnusablePartitionDirectory` is the expected failure.
