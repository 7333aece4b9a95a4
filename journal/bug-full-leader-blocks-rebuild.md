# A leader with a full disk blocked a rebuild

**Found by** a model, by reading. A scenario then showed it; it was not run on real processes.

**Symptom.** A follower below the log start never joined the ISR while its leader's disk was full, if the log had at least 65,536 producers.
The leader hands over only to two other members, so writes stayed refused.

**Cause.** `SnapshotExports` refused every large export on a full disk, however much of the reserve was free.

**Fix.** It refuses only if the current exports, estimated at twice their logs' producer files, would leave less than a quarter of the reserve after
the next checkpoint. Such an export still waits for space.

**Test.** `DiskReserveTest.leaderWithAFullDiskExportsALargeProducerSnapshotForARebuild`. `ProducerSnapshotTest.largeExportWaitsForDiskSpace` covers the refusal.

**Cost.** An export takes a part of the reserve until 10 s after its last read.
