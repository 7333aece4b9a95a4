# The final check of 0.5.0

`626b855f` differs from `9f2cf728` in how commands read quarantined files. Only [a change to AlterConfigs](bug-repeated-alter-configs-blocks-broker.md) followed these checks.
The checks shared one machine of 32 cores, at load averages of 35 to 140.

| Check | Build | Result |
|---|---|---|
| An independent tester, a model, recorded stock clients under faults | Both | No record was lost, duplicated or skipped in 12 runs with over 2.2 million. **Five runs failed the 5 s limit:** writes in two, and KafkaJS's consumer in four. [Its findings](../experiments/reproductions-0.5.0/testers/final/findings.md) list the runs, and the many promises that it did not check |
| `seven-brokers` again, on 14 cores instead of 6 and 9 | `626b855f` | Passed. Writes stalled for 3.9 s in the four leader changes, where the tester had 8.1 and 5.8 s |
| The 62 reproductions of 0.4.0's open bugs | `9f2cf728` | 54 passed. Six more, five of them set-up errors at a load average over 100, passed on `626b855f` with fewer running at once. W2 and `divergence-missed-after-second-restore` fail |
| The 128 reproductions of earlier bugs | `9f2cf728` | 124 passed, and two known issues fail: a lost leave, and a lost quorum during a leader move. Two had set-up errors and passed after an adaptation, below |
| Upgrade, rollback, upgrade and finalization under load (`upgrade-matrix`) | `9f2cf728` | Passed from all four formats. `DataCompatibilityTest` has the data of `28a120c7` |
| `bin/epochlog demo`, from a fresh clone and from the archive | `9f2cf728` | Passed |
| The main job against 0.4.0 | `db95d519` | [No cost shows](cost-of-0.5.0-fixes.md) |
| Seeds from 950,000,000 | `9f2cf728` | 1 of 6,657 failed. We stopped them, because they starved the other checks |
| Seeds from 951,000,000 | `626b855f` | 12 of 42,418 failed, none with a lost record or a duplicate in the log. The aim was 50,000 |

**Adaptations.** `emptied-followers-elected-after-forced-election` now names `__consumer_offsets`, which `--all` omits. `health-misses-full-disk-of-idle-broker` leaves 32 MiB free instead of 1, since its `fallocate` failed. Neither has had a second reader.

| Seed | Report | Diagnosis |
|---|---|---|
| 950003208 | P3: a consumer at 61 is told 56 | Open. It follows recoveries without a restore, and is presumably [the unsettled tail](bug-restore-changes-end-of-backup.md) |
| 951003305 | `InterruptedUndeletionCheck` finds no topic | The simulator's error, not corrected: a disk that was low on space purged the deleted topic, as documented |
| 951016083, 951016325, 951032692, 951033695 | P3: a consumer is told a divergence that is too early | Open, and presumably the same as 950003208. All have recovery epochs |
| 951018255 | A broker stops as superseded by its recovered incarnation, after three recoveries | Open, not diagnosed |
| 951019611 | P5: no success for 5 s, while a leader moves and a controller is cut off from the brokers | Open, not diagnosed |
| 951036432 | P4: `INVALID_RECORD` for a producer's first batch | Open, not examined |
| 951021452, 951022750, 951037104, 951037819 | No result within two minutes, beside a CI run | Not examined |
