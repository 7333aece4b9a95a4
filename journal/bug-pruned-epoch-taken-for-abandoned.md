# A consumer with a pruned epoch was rewound to the unsettled end of a backup

**Found by** seeds 930004834, 930016356 and 940003424. It is a regression of [the unsettled tail](bug-restore-changes-end-of-backup.md).

**Symptom.** After a `cluster recover` that restored nothing, a healthy consumer of a tiered partition was told a divergence at 29 instead of 33, and read records again.

**Cause.** The tail applies only to epochs above the backup's last, which `DivergenceLookup` took from the leader's history. That history is pruned below the local start, although the bucket
still serves those records. The lookup then returned -1, so every epoch of the backup counted as abandoned.

**Fix.** The gap stores the backup's last epoch with its tail.

| Option | Result |
|---|---|
| Ignore the tail once the history is pruned | Needs no format, but a consumer of the abandoned history would then keep an aborted transaction |
| Ask the controller's lineage | It is pruned too |

The other users of an epoch's end in `DivergenceLookup` check for a pruned history first.

**Test.** `RestoredTailTest.prunedEpochsKeepTheirDivergences`.

**Cost.** One more value for each restore gap, in feature version 5.
