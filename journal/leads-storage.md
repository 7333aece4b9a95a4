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

| ID | Verdict | Evidence |
|---|---|---|
| L3 | Fixed | librdkafka reported offset -1. `ProducerSequenceTest.acknowledgesNoBatchWhileItsPredecessorAwaitsRetry`. |
| L9 | No fix is possible | Two disks drop their last synced writes while the third replica is down. They and the controller are then in the same state as if the batch had never been sent, where two intact disks must elect a leader. Only a third synchronous witness for each commit would differ. `LostFileTest.recordsSurviveIfTwoDisksDropThemWhileTheThirdReplicaIsDown`. |
| L10 | No fix is possible | Equal records under a reused sequence. [Fixed](bug-equal-records-under-reused-sequence.md) for recognized clients; that file argues the rest. `ProducerSequenceTest.appendsEqualRecordsUnderSequenceThatKafkaJsReuses`. |
| L11 | No fix is possible | A retry of sarama 1.45.2 with a new epoch and new timestamps has the bytes of a new, equal record. A broker also cannot know an order that the client has not numbered. `ProducerSequenceTest.storesRetryWithNewEpochAndTimestampOnce`. |
| L12 | Allowed by the brief | KafkaJS reports success for records that it never sent. No broker received or acknowledged them. |
| L13 | Fixed | A search that reaches its bound fails the batch. `RetryEvidenceTest.failsBatchWhoseSearchReachesItsBound` and `failsEachRenumberedBatchOfEqualRecords`. |
| L14 | Open | Lost producer snapshots. [Fixed](bug-retry-after-lost-producer-snapshots.md) if the manifest lists the producer IDs. `DeletedBatchMatchTest.firstBatchWithNewTimestampConflictsAfterEveryCopyOfItsSegmentIsLost`. |
| L20 | Allowed by the brief | If every replica loses WAL sectors, none survives intact. The partition waits for an operator, and the files are in quarantine. |
| W1 | Allowed by the brief | A renumbered batch fails although it is stored once. An application's resend is a new record. |
| W2 | No longer occurs | A producer that skips sequences failed too often after a forced election. `CampaignTest` has such producers and elections, and passes. The original seed was not run, because schedules have changed. |
| W3 | Open | Valid batches fail in a new epoch after retention. Fixed for timestamps above the deleted ones (`RetryEvidenceTest.failsRenumberedRestOfDeletedBatchUntilTimestampsAdvance`); see the last lead. `DeletedBatchMatchTest.newEpochContinuesWithTheTimestampOfDeletedRecords`. |
| C9 | The operator's choice | A forced leader waits for space for its quarantine, and discards nothing. Read. |
| C10 | Allowed by the brief | After the loss of both manifest copies, one replica cannot rebuild until its quarantine is deleted. The others serve. Read. |
| C11 | Allowed by the brief | A full disk refuses writes until an operator frees space. In the four runs above, all records stayed readable and writes then resumed. |
| X1 | No fix is possible | As L9. |
| X10 | The operator's choice | As C9. |
| X11 | Allowed by the brief | No copy of the batch survives. Consumers get an error, and are not skipped ahead (`RangeRepairTest`). |
| X12 | Allowed by the brief | Damage to the last frame passes for a torn write (`WalSalvageTest.overwrittenValueInLastFrameIsTornWrite`). Another replica holds it; on two disks it is L9. |
| X22 | Allowed by the brief | As W1. |
| X23 | No fix is possible | As L10 and L11. |
| X24 | Open | As L14. |
| X25 | Fixed | As L13. |
| X26 | Open | As W3. |
| X27 | Allowed by the brief | As L12. |
| X43 | The operator's choice | The operator sets the throttle. A used-up reserve is C11. |
