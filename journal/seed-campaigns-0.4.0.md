# Seed campaigns during the work on 0.4.0

45,000 new seeds ran on successive builds, all before the retention time and the exit reports: 400001000 to 400036999, and 410000000 to 410008999. 27 failed.

| Seeds (build) | Symptom | Diagnosis |
|---|---|---|
| 400028170 (a92e9973) | A compacted replica kept superseded records | A WAL newer than its manifest. Fixed in c3b67e6a |
| 400001544, 400001868, 400005592 (1c94c8bd), and later ones with this symptom | Every batch of a producer fails | The bound of dropped timestamps was 15 to 35 s ahead after a clock jump, apparently from transaction markers. Those now take at most the retention time; the seeds were not rerun |
| 400001359, 400005054 (1c94c8bd), 400032187 (f4e04363) | A partition stays offline | The first two: [two lost logs after a recovery](#two-lost-logs-after-a-forced-election), a documented wait. The third was not rerun |
| 400009995 (c1b6b250) | A recovery lacks an acknowledged user | [A majority of one broker](#a-majority-of-one-broker) had acknowledged it. Fixed |
| 400013496 (2202f89e) | A broker refuses to start | Faults hit every copy of its identity. The simulated operator now empties that disk |
| 400002010 (1c94c8bd), 400015785 (2202f89e) | A needless `INVALID_RECORD` | Not diagnosed |
| 410000864, 410002896 (9a571778), and the others | Stalls, also of transactional clients | Not diagnosed |

## A majority of one broker

A forced election removes the failed brokers from the majority that persists an operator's changes. In seed 400009995 the survivor then acknowledged a user alone.
Its disk and all controllers were emptied, and the recovery succeeded from the other two brokers' older images. Producer IDs and record deletions had the same exposure.

| Option | Result |
|---|---|
| Exempt this case in the checker | Rejected: only one broker's disk was lost, and the operator had declared none lost |
| Keep the failed brokers in the majority | Rejected: the forced election itself could not complete |
| Refuse every other change while there is one member | Rejected by reading: it would also refuse changes in a new cluster until its second broker has joined |
| **Refuse unless another broker is live or all are declared lost, and hold the replies until a second member has persisted the change** | Chosen. Holding also covers a change that was pending at the election |

A single broker accepts no writes, so clients lose nothing by the wait. The rule has two tests in `BrokerQuorumTest`, but no model, and no mutation: one seed in
45,000 reached the case. The forced election itself can still be lost with that disk, before any write.

`RecoveryWithoutCopyTest` then failed. It had passed only because the broker's allocation of producer IDs, now refused, appended entries after the election.
A recovery ignored the controller's last entry, which can be uncommitted, and so missed that the election was acknowledged. It now reads the stable barrier
from that entry too, because a majority has persisted a barrier before any entry says so. A controller that lacks the entry still cannot know.

## Two lost logs after a forced election

In seeds 400001359 and 400005054, one replica's disk was emptied, and another emptied its log to follow a forced leader. All controllers were then restored.
That is the [known wait](bug-two-lost-logs-after-recovery.md) for a forced election, which the simulated operator never ran. `OfflinePartitionOperator` now does, but
only in that state, and only if the highest log has every committed record. Both seeds pass on 1c94c8bd with that operator added.

## Coverage of orphaned transactions

Only 10 of 12,500 seeds reached `transaction_orphans_total`, so the coverage check of 2,000 seeds would fail on about one build in five.

| Change, cumulative | Seeds per 2,000 that reach it |
|---|---|
| None | 1.6 |
| A forced election waits for an open transaction, once one has committed | 3.3 (11 in 6,705) |
| It also waits before the first commit, when most elections that succeed begin | 4.7 (52 in 22,009) |
| Every sixteenth seed includes forced elections | 13 (seeds 1 to 2,000) |

## Expiry before a retry

Seed 934 failed on 60bb0872. A broker's `logs` directory was deleted just before it was elected. It expired a batch 100 ms later, without a digest, and then
refused the batch's retry. Waiting only for known damage would not have helped, because no read had found that damage yet. `ExpiryDelay` therefore starts
expiry 500 ms after an election, and then waits up to 1 s for a repair. The seed passes, but the delay also shifts its schedule, so that proves little.
A later retry of such a batch still fails, which remains a known issue.

The first version measured the delay from the moment at which retention was enabled, and so delayed a new `retention.bytes`; `ExpiryPacingTest` caught that.
