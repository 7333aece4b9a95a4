# Evidence of batches that expire while damaged

**Problem.** A replica computed digests and the timestamp bound only from its own segments. If those were damaged or missing when they expired, a retry of a
stored batch got `INVALID_RECORD`, although two other replicas had the proof. Seed 934 on 60bb0872 showed it, and `SegmentDropMatchTest` had two expected failures.

| Option | Result |
|---|---|
| Delay a leader's expiry by 500 ms after its election, and by 1 s for known damage (`ExpiryDelay`) | Built first, now deleted. It missed unknown damage, DeleteRecords, later retries, and a follower that leads afterwards |
| Ask a follower to compare each such retry | Not built: a new request on the Produce path, and the proof is gone once that follower is replaced |
| Fetch the damaged batches before the drop | Not built: the other replicas drop theirs at about the same time |
| **Treat the missing evidence as damage below the log start** | Chosen. The existing repair copies another replica's snapshot, which has the digests before and after that replica's drop |

**Design.** A checkpoint that meets damage while it computes the evidence drops nothing, and reports the damage. A comparison that meets it answers Retry.
Each offered snapshot says whether damage affected it (`SnapshotCopy.evidenceDamaged`). The repair takes the first that is unaffected, and otherwise its own,
so retention waits for one round of requests. It refuses a snapshot that has lost producer entries or has an estimated bound, which would fail more batches than it saves.

A corrected bit counts as damage too: its digest proves a retry but no reuse of a sequence, so each later batch of a KafkaJS producer would fail.

**Tests.** Seven of the nine cases of `EvidenceRepairTest` fail without the change. The other two require the drop when no replica has the evidence.
2,000 seeds from 530000001, each with retention, deleted files, bit flips, kills and delays, had no failure. They were not run without the change.

**Remaining.** A full disk runs no repair, so it drops at once. The repair does not wait for a replica that is down, and does not merge two affected snapshots.
The checkpoint during a store's recovery precedes all repairs.
