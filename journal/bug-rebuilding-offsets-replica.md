# A rebuilding replica of the offsets log lost commits after a forced election

**Found by** an independent tester (a model), on real processes (A and B); C by a model, by reading. 0.3.0 and 0.3.1 have it.

**Symptom.** An emptied replica has the leader's snapshot, but not the whole copy of the last compaction. The leader dies, and the
third replica is stale but intact.

- A: `force-election` elected the rebuilding replica. None of 100 groups kept a commit, and the intact replica installed the snapshot
  without a quarantine.
- B: the stale replica held a part of the copy, and was elected. The rebuilding follower kept its higher log start. Once it led, 41 of
  100 groups had no commit.
- C: the first leader returned, and was elected by a second forced election. It truncated its copy to the lineage, and had no commit.

**Cause.** A log start above 0 is valid only with the whole copy, and nothing recorded that a replica lacked it.

**Fix.** The follower keeps its high watermark at the log start until it holds the copy, and then writes it to the WAL
(`OffsetsLogRebuild`). That marks an incomplete log without a new format.

- A: an incomplete log sends `HandOver` before its position report. Forced elections prefer any complete log with records, and refuse
  a lone incomplete one unless it is named. Recovery elections skip it unless it is part of their evidence. A snapshot quarantines an
  offsets log that predates a forced election.
- B: an incomplete follower that predates a forced election empties its log.
- C: a leader does not truncate committed records from a compacted offsets log.

Emptied, lagging and newly assigned replicas all get their log start from a snapshot, so one rule covers them.

**Rejected.** Preferring reports without `logLost` misses a replica that lagged, and passes over one that has finished its copy. Reporting
a lower position would let a wrong mark lose records in an election that nobody forced.

**Test.** `RebuildingOffsetsLogTest`.

**Cost.** One WAL entry per rebuild. Until the first compaction after a forced election, each new epoch restarts an unfinished rebuild.

**Remainder.** The fix needs 0.3.2 on the active controller and on the replica from the start of its rebuild.
0.3.3 closes [two gaps](bug-incomplete-offsets-replicas.md).
