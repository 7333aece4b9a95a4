# A bad inode of a partition's directory stopped all checkpoints

Row H14, which an independent tester, a model, found. It was left open in [an earlier fix](bug-checkpoints-stuck-on-bad-block.md) for lack of a format change.

**Cause.** A segment's path was fixed, a checkpoint needs all logs, and the kernel refuses to rename or delete such a directory.

**Fix.** From feature version 5, a segment that is created while the directory fails with a media error is stored in `logs/` itself, and the manifest records that location.
The older segments are damaged ranges, and are repaired from other replicas. Nothing in the bad directory is given up before its repair, so `fsck` can still save the only copy.

On ext4 with a wrong inode checksum, the broker was repaired, led again and passed `cluster verify`. The same run with `logs/extents-0` still stopped checkpoints,
so a checkpoint now adopts no WAL file while that directory is bad, and copies the batches (`ExtentAdoptionTest`).

**Options.** Taking the replica offline would need a checkpoint that omits a log, whose batches only the WAL has. Segments of format 1 have such paths without a new format, but lack append times.

**Limits.** Below version 5, checkpoints still wait. A bad `wal`, `logs` or root directory stops the start, or takes a further shard offline.

**Tests.** `DamagedFileTest.checkpointsContinueWithAnUnusablePartitionDirectory` and `logIsRepairedOutsideItsDirectoryWithACorruptInode`.
