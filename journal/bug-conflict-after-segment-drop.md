# Dropping a segment failed valid batches

**Found by** the simulator, in 11 of 20,000 seeds at 3b83173d.

**Symptom.** `INVALID_RECORD` for a batch that the log could prove to be new or stored. Nothing was lost or duplicated.

| Seeds | Cause | Fix |
|---|---|---|
| 900001359, 900006742, 900008379, 900009713, 900012718, 900014709 | A checkpoint dropped segments during the search. Their batches were no longer readable, and the evidence for deleted batches covered only the earlier log start | Such a search gives a retriable error instead of a conflict |
| 900002618, 900002658, 900019557 | The timestamp bound of a dropped segment included batches that a truncation had removed, such as the batch's own first attempt | A drop computes the bound of a truncated segment from its remaining batches |
| 900006394, 900020072 | The leader's copy of the batch was damaged or missing when it expired, so it has no digest | **Open.** The digest would have to come from another replica |
| 910080742, 910054778, 910091517 (0.3.1) | The same. In the last two the producer reuses that sequence, as KafkaJS does, so every later batch fails | **Open** |
| 910046288, 910055258, 910062570 (0.3.1) | An expired batch of a lower producer epoch was in a damaged segment, so the timestamp bound of the whole file applied. That includes later batches, in the last seed truncated ones | **Open.** The exact bound would have to come from another replica |

The causes were traced with a patched `BatchMatcher`. A snapshot that a leader sends to a follower still has the wider bound.

**Test.** `SegmentDropMatchTest`; the missing digest and the bound of a damaged, truncated segment are expected to fail.

**Cost.** One retry, and one read of the index when a truncated segment is dropped.
