# A restore moved offsets below a stored position

**Found by** an independent tester, a model: `operator-2/second-restore-moves-offsets-back`.

**Symptom.** A default consumer at a position of the abandoned history got `OFFSET_OUT_OF_RANGE`, and skipped to the log end. One with an epoch was told that it had diverged at offset 0.

**Cause.** The gap's random size separated two histories, but did not order them, and the backup knows no later gap.

**Fix.**

- The gap grows by 5,000 offsets for each millisecond since the backup's retention checkpoint, modulo 55 hours. Two restores of one backup that are an hour apart are thus in order with a probability of 98% instead of 50%, if the clocks agree.
- A position far above the log end gets `POLICY_VIOLATION` after a restore gap, so the consumer stops instead of skipping. The leader logs where the new records begin.

| Option | Result |
|---|---|
| A gap that orders all histories | Each later gap adds 10^12, so it would need that much for each minute: 15 GB of gap batches for a year, and offsets above 2^53 |
| The same rate modulo 23 days | Built first. With up to 310 KB of gap batches for each restore, 3 of 58 restore seeds did not finish their uploads in time |
| An epoch above the leader's diverges at the first restore gap | Built and reverted: [the consumer skipped records of a newer backup](bug-restore-of-newer-backup-skips-records.md). It diverges at the log start |
| Serve the first new record | Clients drop records below their position |
| Answer the reset's ListOffsets with the gap's end | A false latest offset: an application that rebuilds its state would stop early |

**Tests.** `RestoredHistoryTest`: `positionOfEarlierRestoreIsRefused`, `positionAfterGapsOfAbandonedHistoryIsRefusedInsteadOfReset`.

**Why the error stays.** A gap above all abandoned ones would not help. A position after an unknown gap does not show which records of the backup its history had, so it is [refused below the gap's end too](bug-restore-of-newer-backup-skips-records.md).
The expected failure `restoreBeginsAboveGapsOfAbandonedHistory` asked for such a gap, and was removed.

**Cost.** After later gaps or a wrap, the consumer needs an operator, so the script's default trigger still fails, with an error instead of a skip.
An old position can still fall among the new records or within 10^6 above them, with a probability of about their count divided by 10^12.
