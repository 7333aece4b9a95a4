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

**Restore over existing files.** With a current WAL, a hole that changed neither a file's size nor its last chunk still waited for a
read or the scrub. No restore can keep a file's ctime, and a checkpoint writes segments before the manifest. So start-up now reads
each segment whose ctime is after the manifest's mtime. `cp -r` also renews that mtime, but overwrites the copy marker, which
makes every segment suspect. A crash during a checkpoint leaves most active segments newer than the manifest; reading them all would delay
every rejoin, so one with a chunk after its end and equal ctime and mtime is exempt. The check relies on the host's clock not
being set back between the last checkpoint and the restore.

**Crash during the checks.** A review (a model) suspected, and a scenario showed, that the marker was renewed up to 500 ms before
the findings reached the `scrub` file. A crash in between left the replica in sync with its hole. The markers now stay until then.

`holeAfterARestoreOverTheExistingFilesIsFoundBeforeTheReplicaJoins`, `holeInACopyThatIsNewerThanTheManifestIsRepairedBeforeTheReplicaJoins`
and `crashBetweenTheCheckAndTheRepairRepeatsTheCheck` fail without these fixes. They cost one `stat` per segment before a replica
rejoins. `chown -R` on a stopped broker looks like `cp -a`, and causes one full read. On all brokers at once that would stop
writes for hours, so a replica that writes need waits only 1 s unless damage has shown, and is checked in the background. Waiting
would add no copy of the records, and the next replica to join is checked in full.

A restore that changes only an extent has [its own entry](bug-restored-extent-unverified.md).
