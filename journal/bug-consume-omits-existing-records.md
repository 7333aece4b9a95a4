# `consume` exited with 0 and omitted records

**Found by** an independent tester, a model (`consume-omits-existing-records`).

| Case | Cause | Fix |
|---|---|---|
| `--until-time` alone printed nothing | It started at the end, unlike the manual says | It starts at the log start |
| `--until-end` stopped at another producer's open transaction, and `--offset` refused later offsets | A `read_committed` consumer's end offset is the last stable offset | Both use the high watermark. The command waits for the transaction, and fails after `--timeout` |

**Test.** `TransactionTest.consumeCommandWaitsForRecordsBehindOpenTransaction`.
