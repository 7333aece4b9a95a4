# The lineage of a partition with an absent replica

**Problem.** A forced leader needs the entry that continues its last epoch, to tell its committed tail from a replaced one. Without it, the batches above
its high watermark go to quarantine. The controller does not know an absent replica's last epoch.

| Pruning while a replica is absent | Outcome |
|---|---|
| Keep the newest 1,024 epochs and the oldest 128 (0.3.1) | A second replica that left later lost its last committed batches |
| Keep 128 ancestors around each replica's departure from the ISR | Built, with derived state and a snapshot record. A replica that followed over 64 epochs outside the ISR still lost them: 13 of 16 records stayed in `forcedLeaderThatFollowedOutsideTheIsrKeepsItsCommittedRecords` |
| Leaders report each follower's epoch | Not built. A leader can fail before its report, and the replica can have followed more |
| **No pruning** | Chosen. It is the rule of the replicas' histories, and deletes `DepartureEpochs` and `encodeWithDepartures` |

**Cost.** About 8 bytes per epoch until the replica returns or is replaced. Extrapolated: a broker with 1,333 replicas that stays dead and assigned for a year,
at ten leader changes a day, adds 39 MB on each controller. The histories of the other replicas already grew alike.

**Remaining.** If no survivor of a `cluster recover` saw the next epoch, or a disk older than the pruned range is restored, committed and replaced tails look
the same, and both go to quarantine. Lineages that 0.3.1 to 0.3.3 pruned keep their retained entries, so the code that reads those stays.
