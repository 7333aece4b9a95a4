# `kcat -o -N` is refused in the gap of a recovery (open)

**Found by** an independent tester, a model, by reading. Confirmed on real processes, with four records before a `cluster recover` of restarted brokers and three after it:

| Option of kcat | Result |
|---|---|
| `-o -5` to `-o -1000002` | The three later records |
| `-o -1000004`, `-o -50000000` | `POLICY_VIOLATION` |
| Any of these before the first new record; `-o beginning`; `-o s@TIMESTAMP` | All records |

**Cause.** librdkafka subtracts N from the latest offset. A position at least 10^6 below the end of a restore gap counts as [one of an abandoned history](bug-restore-of-newer-backup-skips-records.md).
The Fetch has no other evidence, and an earlier restore's positions lie there: a gap's end grows by 5 million a second.

| Option, none built | Result |
|---|---|
| A higher threshold | Moves the limit, and lets a consumer of an earlier restore skip records silently. kcat would still not print the records before the gap |
| Serve it if the connection has just asked for the latest offset | Applications that compute their lag before they seek make the same requests |
| Serve the records before the gap | A client drops records below its position |

**Test.** `RestoredHistoryTest.positionFarBeforeTheEndOfRestoreGapIsServed` is expected to fail.
