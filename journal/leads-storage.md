# Leads and limits of storage and producers

Independent testers (models) listed these leads for 0.2.0, mostly from reading. The results are for 0.3.1. "Read" means that nothing was run.

## Leads

The testers' scripts for eight storage findings and six producer findings were run again on real processes, once each, and passed.

| Lead | Result |
|---|---|
| The scrub, a chunk read or the salvage accepts a segment of another replica | Fixed earlier: all use `ChunkReader.verifyChunk`. `ForeignSegmentTest` passes. |
| Foreign references punch holes in local extents | Fixed earlier: `ForeignSegmentTest.deletionFreesNoBlocksAtThePositionsOfForeignReferences`. |
| A producer file's checksum is not bound to its partition | Read; still true. It is bound to the snapshot's offset, at which replicas have the same state, and the file name has the partition. It takes a file that an operator renames from another partition with the same offset. A new salt needs a new format. |
| A bad block in an index, a summary or a manifest copy stops checkpoints | Fixed earlier: `DamagedFileTest.checkpointsContinueAfterAFileBecomesUnwritable`. |
| A bad inode of the identity, a manifest copy or a WAL file | Reproduced and [fixed](bug-checkpoints-stuck-on-bad-block.md); checked on ext4. Read: a WAL inode that fails while the broker runs stalls it until a restart. |
| The WAL has no space, also with small batches | A running broker serves reads (`LostFileTest`). |
| A broker that restarts without a free byte does not serve | It served in four real runs on ext4 and XFS, whose WAL had preallocated blocks. Without those it shows in the simulator, and is [open](bug-reads-stop-without-free-space.md). |
| The only intact copy of a batch is refused if its chunk's header and index are lost | Read; not reproduced. The batch could be from another log's file, so a repair needs a second copy. Reads fail, and nothing is deleted. |
| Repair is slow without index and summary | Not run; it loses nothing. |
| Stale extents of a restored backup win | Fixed earlier: `ExtentAdoptionTest`. Read: segments with later file IDs only take space until a later start. |
| Deleted extents go unnoticed | Reproduced and [fixed](bug-deleted-extents-unnoticed.md). |
| A burst of read errors at start discards the WAL | [Fixed earlier](bug-transient-read-errors-at-start.md); not run again. |
| Inode exhaustion is not reported as a full disk | Read; still true. Writes are retried and logged, and a stall fails the broker. Nothing is lost. |
| A flipped bit in a new broker's first frame | Fixed earlier: `WalSalvageTest.flippedBitInTheFirstFrameOfANewDirectoryLosesNothing`. |
| Producer snapshots take no flow control credit | Read; still true. Each has at most 8,192 entries. It can cost memory, not records. |
| A damaged header of an unused WAL file marks all partitions | Reproduced and [fixed](bug-intact-wal-frames-dropped.md). |
| A crash skips the check of a restored directory | Reproduced and [fixed](bug-restored-replica-in-sync-too-early.md). |
| An original outside the tail cache, the rest of a batch with equal records, or one that retention deleted, is missed | Fixed earlier: `RetryEvidenceTest`. |
| Renumbered batches of the Java client | [Fixed earlier](bug-renumbered-retry-stored-twice.md), and [again](bug-retry-duplicated-after-clock-jump.md) for a clock jump. |
| librdkafka's epoch wraps | Fixed earlier, except on an idle partition. That batch has a lower epoch, which must get `INVALID_PRODUCER_EPOCH`, so it stays a known issue. |
| The bound of deleted timestamps uses the default limit | Reproduced and [fixed](bug-estimated-timestamp-bound-too-low.md). |
| Final errors of validation do not wait for undecided batches | Read; still true. The renumbered batches are compared with the log, so they can fail but are not duplicated. |
| A librdkafka consumer stalls after connection resets | Not run; it loses nothing. |
| Refusals of a partly equal batch, or of one under a deleted batch without a digest | [Fixed](bug-equal-records-under-reused-sequence.md) on a connection that named a client that keeps timestamps. For KafkaJS, either can be a retry. |
| A new epoch with the timestamps of deleted records is refused | Read. A digest covers only a first record and a whole batch, while librdkafka renumbers any suffix. It would be proof only for a producer with at most five batches of one record, so it was not built. |
| The check of a restored directory ignores the ctime of extents | [Fixed](bug-restored-extent-unverified.md) in 0.3.3. |
| kafka-ts 1.4 stores its very first record twice | Seen in two of three runs on 0.3.0, and in one of three on 0.3.1. Not diagnosed; the producer IDs of the two copies were not compared. |
| Five of the simulator's seeds above 900,200,000 fail | Two destroy both identity files, so the broker refuses to start, as documented. Three have an `INVALID_RECORD` in a run with damage and retention. Those fit `SegmentDropMatchTest`'s expected failure, but were not diagnosed. |

## Limits

The [verdicts](known-limits.md) are in one table.
