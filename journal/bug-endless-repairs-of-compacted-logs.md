# Two repairs of compacted logs never ended

**Found by** seeds 600039305 and 600048020 on a1ab8b23. Both pass on that build with the fixes, and each test fails without its fix.

| Seed | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 600039305 | A replica never became in sync, and logged 1,900 repairs of its producer state | The missing batch contained the log start, and the peers' copies were above its horizon. Its offsets below the log start counted as damage of the producer state, so every attempt replaced that state and counted as progress. The follower fetches only after an attempt without a result, and only the fetch tells it to rebuild | Once the prefix is replaced, the offsets below that log start no longer count as its damage | `RangeRepairTest` |
| 600048020 | A forced leader that had lost its segments never repaired them, so transactions stalled | A follower's copy resets the leader's base epoch. The leader restored it in its next task, which canceled the repair. Only a repair of a single range ended before that task | A repair ends with the range that reset the base epoch | `CompactionScenarioTest` |

Accepting a changed base epoch in a running repair would also fix the second, but loosens a check that protects the followers' copies.

Wrong guesses: the first seed's failing repair of offsets 0 to 34 was of another partition, which was rebuilt at once. In the second, the repairs without a damaged range were the
followers' copies, which waited for the leader. Seed 110032455 of [open-seeds.md](open-seeds.md#still-open) has the symptoms of the second; it was not rerun.
