# A replica with a damaged, restored extent joined the ISR

**Found by** an independent tester (a model), by reading, and then shown on real processes.

**Symptom.** A restore over existing files wrote a damaged extent and skipped the equal segments. The replica joined its ISR without those records.
A missing extent between a segment's first and last had the same effect.

**Cause.** Start-up compared only the ctime of segments with the manifest's mtime.

**Fix.** `ChangedExtentSearch` looks up every extent once. Each log bisects its segments for the batches in changed extents, and reads them before it
fetches. The broker itself moves extents and frees their blocks after the manifest, so it writes `wal/last-change` after each such change, and frees
nothing until the search has ended. A limit to the newest 4,096 extents was not used, because it would leave the bug for older ones.

**Test.** `RestoredBackupTest.holeInARestoredExtentIsFoundBeforeTheReplicaJoins` and `missingInnerExtentIsRepairedBeforeTheReplicaJoins` fail without the fix.
`ExtentTest.startupAttributesNoMoveOrFreedBlockToARestore` covers ordinary restarts. On real processes, 0.3.2 rejoined without a repair, and this build
repaired first. Two restarts after a kill read no extent for this check.

**Cost.** One unsynced write of a byte per moved extent or freed batch, and one `stat` per extent before a replica with extents rejoins.
100,000 such lookups took 1.2 s on a newly mounted ext4 image whose blocks were in memory; a month of large batches has two million extents.
A replica that writes need waits at most 1 s, as for segments. Extents that the broker changed after its last checkpoint are read once after an upgrade,
or after a crash during the checks. Like the check of segments, this relies on the host's clock not being set back before the restore.
