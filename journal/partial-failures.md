# Partial failures and slow brokers

0.1.0 knew only live and dead nodes. Its simulator repaired every fault before it required progress, so a fault that stopped
writes for as long as it lasted passed. `PartialFailureCheck` now requires progress during one.

## A controller without brokers

| Option | Verdict |
|---|---|
| Resign when most brokers are silent | Rejected on paper. After a real power loss each controller would resign in turn, and two cut-off brokers of 90, which also stop writes, would not trigger it. |
| Resign only if the brokers were heard during this activation | Rejected on paper. A controller that wins an election while cut off would still fail them all. |
| Ask the standbys which brokers they hear | Built. The number of brokers heard rises with each change, so stable links cause no loop. |

One missing broker does not trigger it: packet loss at one broker would move the controller again and again.

## Large messages

Counting arriving bytes as progress gets the record acknowledged, but other partitions still wait behind it, so batches over
2 MiB also travel in parts. The existing probes pace them, which needed no new acknowledgement. In the simulator, at 6 MB/s, the
first version delayed another partition by 352 ms, two windows instead of one. Sending the due response before the next parts
brought that under the test's 300 ms. A second connection was not tried.

## A leader without its ISR

The first fix only ignored the added replica when it decided on a hand-over. On real processes that partition then stalled for
2.7 s, but another topic for 5.3 s (load average 75). The presumed cause: between losing its members at 1 s and handing over at
1.5 s, the leader treated the added replica as urgent, and put 8 MiB of backlog on a 4 MB/s link that the other topic needed.
A leader that expects to hand over no longer does that, and the same test then gave 1.5 s (load average 55).

## Controller loss during a reassignment

R1 and R3 forbid a fix; `docs/internals/partial-failures.md` has the argument. Changing the assignment without a new epoch would remove two
of a reassignment's three windows, but changes R1 and leaves that of every leader change. Pausing reassignments while the quorum
has no spare voter would block the replacement of a dead machine. The limit is stated, and a test bounds it.

## Slow brokers

Signals considered: the broker's own fsync time and loop lag miss packet loss, and heartbeat gaps miss a slow disk. The leaders'
view of their followers covers all causes. A mean or a percentile of samples hides a freeze, which is one sample among hundreds,
hence the sum of squares. The reference is the slowest other follower and not the median, because with uneven traffic the median
follower is idle. The price is that two slow brokers can hide each other. Only this design was built.

Two runs on nine machines, stock Java clients, 3,996 partitions, no violation in 4,367,304 and 729,289 records:

| Messages/s per broker | Fault | Marked after | Longest stall |
|---|---|---|---|
| 1,000 | Freezes of 0.8 s, twice | 2.9 s, 2.9 s | 1.0 s, 1.0 s |
| 1,000 | 20 and 60 disk operations a second | 3.3 s, 3.2 s | 1.0 s, 0.3 s |
| 1,000 | 10% and 25% packet loss | 4.0 s, 3.1 s | 1.0 s, 4.3 s |
| 1,000 | 24 busy processes on its core, twice | never | 0.2 s, 0.2 s |
| 400 | Freezes, 32 busy processes, 20 operations, 10% loss | 2.4 s, 2.9 s, 3.0 s, 5.3 s | 1.3 s, 2.5 s, 0.6 s, 1.5 s |

The first run cannot show the 100 ms target: without a fault, single seconds had a p99 of 45 to 240 ms, with 5.2 of the client
machine's 8 cores busy. The p99 was back in that range after 4 to 6 s. Its busy processes did not slow the broker, probably
because they formed one scheduling group; in the second run each had its own session. No healthy broker was marked in either run.

The simulator could not find that `cluster health` omitted the mark: the operator protocol is encoded in version 1, and drops
`@Since(2)` components. The first test on real processes did.
