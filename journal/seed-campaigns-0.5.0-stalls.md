# 20,000 seeds after the fixes of stalls and access

Seeds 930,000,000 to 930,019,999 ran on `20c1e554`, in 7 minutes on 32 cores. Seven failed; the table has our first guesses. The first four pass on `d382861f`, which may only be their schedule; the others were not run there.

| Seed | Report | First guess |
|---|---|---|
| 930000530 | `CompactionPass.completePass` sets `cleanedOffset=24` with `point=0`, which stops the broker | The state was reset during the pass |
| 930001600 | A `read_committed` consumer stays in an offset gap | |
| 930001604 | A partition has no committed epoch, or a replica is out of sync | [The admission after a prefix copy](bug-half-copied-prefix-becomes-source.md) |
| 930004834, 930016356 | P3: a consumer with epoch 0 is told 29 instead of 33, and 11 instead of 19 | [The unsettled tail](bug-restore-changes-end-of-backup.md), after a recovery that restored nothing |
| 930011900 | A replica has five superseded, deleted or aborted records after an offset gap | |
| 930018386 | Uploads do not resume | |

[Seed 91100077](independent-testing-0.5.0.md#testers-of-the-third-fixes) is open too.

All were diagnosed later, and only the guess of the unsettled tail was close: [930000530](bug-pass-completes-after-point-decreases.md), [930004834 and 930016356](bug-pruned-epoch-taken-for-abandoned.md) and [930018386](bug-lost-dropped-object-stops-uploads.md) are fixed,
[930001604](bug-added-store-reports-lost-log.md) is open, and [930011900](bug-checker-compares-different-log-ends.md) and [930001600](seed-campaigns-0.5.0-final.md) were the simulator's errors.
