# A rebuilding replica of the offsets log loses commits after a forced election (open)

**Found by** an independent tester (a model), on real processes. 0.3.0 has it too.

**Symptom.** An emptied replica has the leader's snapshot, but not the whole copy of the last compaction. The leader dies, and the
third replica is stale but intact.

- A: `force-election` elects the rebuilding replica. None of 100 groups keeps a commit, and the intact replica installs the snapshot
  without a quarantine.
- B: the stale replica holds a part of the copy, and is elected. The rebuilding follower keeps its higher log start, and
  `cluster verify` reports identical replicas. Once that follower leads, 41 of 100 groups have no commit.

**Cause.** A log start above 0 is valid only with the whole copy, and nothing records that a replica lacks it. `RecoveryElections`
compares only end positions. `Follower.handleAnswer` skips `requiresEmptyLog` if nothing is truncated.

**Fix.** None was attempted, for lack of time to test one. Candidates, from reading:

- A: a forced election of the offsets log prefers reports without `logLost`. That misses a replica that installed a snapshot because
  it lagged, and passes over one that has finished its copy. A snapshot should also quarantine an offsets log that ends below `lastForcedEpoch`.
- B: a follower of the offsets log empties it if its log start is above 0 and its last epoch is below `lastForcedEpoch`. That also
  empties complete logs. Comparing with the leader's log start would not, but the epoch answer lacks it.

**Test.** `RebuildingOffsetsLogTest` is an expected failure for A. B has no test.
