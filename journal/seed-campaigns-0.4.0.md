# Seed campaigns during the work on 0.4.0

45,000 new seeds ran on successive builds, all before the retention time and the exit reports: 400001000 to 400036999, and 410000000 to 410008999. 27 failed.

| Seeds (build) | Symptom | Diagnosis |
|---|---|---|
| 400028170 (a92e9973) | A compacted replica kept superseded records | A WAL newer than its manifest. Fixed in c3b67e6a |
| 400001544, 400001868, 400005592 (1c94c8bd), and later ones with this symptom | Every batch of a producer fails | The bound of dropped timestamps was 15 to 35 s ahead after a clock jump, apparently from transaction markers. Those now take at most the retention time; the seeds were not rerun |
| 400001359, 400005054 (1c94c8bd), 400032187 (f4e04363) | A partition stays offline | By their timelines, no credible replica remained after a forced election, and the simulator forces no further one. Not confirmed |
| 400009995 (c1b6b250) | A recovery lacks an acknowledged user | By its timeline, a forced election had left a majority of one broker; that disk and all controllers were then emptied. Not confirmed |
| 400013496 (2202f89e) | A broker refuses to start | Faults hit every copy of its identity. The simulated operator now empties that disk |
| 400002010 (1c94c8bd), 400015785 (2202f89e) | A needless `INVALID_RECORD` | Not diagnosed |
| 410000864, 410002896 (9a571778), and the others | Stalls, also of transactional clients | Not diagnosed |

## Expiry before a retry

Seed 934 failed on 60bb0872. A broker's `logs` directory was deleted just before it was elected. It expired a batch 100 ms later, without a digest, and then
refused the batch's retry. Waiting only for known damage would not have helped, because no read had found that damage yet. `ExpiryDelay` therefore starts
expiry 500 ms after an election, and then waits up to 1 s for a repair. The seed passes, but the delay also shifts its schedule, so that proves little.
A later retry of such a batch still fails, which remains a known issue.

The first version measured the delay from the moment at which retention was enabled, and so delayed a new `retention.bytes`; `ExpiryPacingTest` caught that.
