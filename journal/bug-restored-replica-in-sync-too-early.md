# A restored replica joined the ISR without its records

An independent tester (a model) showed this on real processes (D22). A broker was restored from a backup whose `logs/` was older
than its manifest. It joined the ISR, and the records were lost with the other member's disk.

**Cause.** The fetch position comes from the manifest. Only the existence of segments was checked, 5 s after the start, and known
damage did not keep a replica out of the ISR.

**Fix.** A follower outside the ISR fetches only after its files are checked and repaired. Every start checks the ends of the
newest files. The whole log is read if that fails, if the controller finds the disk old, or if `CopyMarker` shows a copy. Sizes
alone prove nothing, because segments are preallocated. Waiting without a limit would stop writes when a batch is damaged
everywhere, so the wait ends once the leader has answered without the records.

**Test.** `RestoredBackupTest`.

**Cost.** A few reads per log before a restarted broker rejoins. A copied directory is read once in full, and a damaged replica
rejoins only after its repair. One empty file in `wal/`, which earlier releases ignore.

**Second test.** Another tester (a model) broke the first version twice. It ended the wait on a full disk, which it no longer
does. And a restore over existing files keeps the marker, so a file that is longer than its segment now has its last chunk verified.

**Still open.** After such a restore with a current WAL, a hole that changes neither a file's size nor its last chunk waits for a
read or the scrub. The marker's change time would show `cp` but not `rsync`, and would take each `chown` for a restore.
`RestoredBackupTest.holeAfterARestoreOverTheExistingFilesIsFoundBeforeTheReplicaJoins` is the expected failure.
