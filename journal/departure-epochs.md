# Lineage around each replica's departure

**Problem.** While a replica was absent, pruning kept the newest 1,024 epochs and the oldest 128. A second replica that left later, missed
over 1,024 epochs and was forced to lead found no entry that continued its log, and quarantined its last committed batches.

**Fix.** Replay derives each absent replica's departure epoch, and pruning keeps 128 ancestors around it. A log record per departure was
rejected, because a failover would write one more record per partition. One entry is not enough: the replica's log can end before its departure, if
the epochs between committed nothing. Snapshots store the epochs from feature version 4. An unknown one keeps the oldest 128, as before.

**Remaining.** If no survivor of a `cluster recover` saw the next epoch, committed and replaced tails look the same, and both go to quarantine.
So does the tail of a replica that follows over 64 epochs without rejoining the ISR, and then misses 1,024.
