# Dropping a segment failed valid batches

**Found by** the simulator, in 11 of 20,000 seeds at 3b83173d.

**Symptom.** `INVALID_RECORD` for a batch that the log could prove to be new or stored. Nothing was lost or duplicated.

| Seeds | Cause | Fix |
|---|---|---|
| 900001359, 900006742, 900008379, 900009713, 900012718, 900014709 | A checkpoint dropped segments during the search. Their batches were no longer readable, and the evidence for deleted batches covered only the earlier log start | Such a search gives a retriable error instead of a conflict |
| 900002618, 900002658, 900019557 | The timestamp bound of a dropped segment included batches that a truncation had removed, such as the batch's own first attempt | A drop computes the bound of a truncated segment from its remaining batches |
| 900006394, 900020072 | The leader's copy of the batch was damaged or missing when it expired, so it has no digest | **Open.** The digest would have to come from another replica |

The causes were traced with a patched `BatchMatcher`. A snapshot that a leader sends to a follower still has the wider bound.

**Test.** `SegmentDropMatchTest`; the third case is expected to fail.

**Cost.** One retry, and one read of the index when a truncated segment is dropped.
