# A congested controller link failed healthy brokers

**Found by** the [run with 1,008 brokers](full-size-0.4.0.md) whose controllers shared a machine: 10,461 false failures and 14 activations in four minutes.

## Causes and fixes

All causes come from reading, and the fixes were measured only together.

| Cause | Fix |
|---|---|
| Late heartbeats failed brokers, and each failure went to every broker | `CongestionMonitor` measures the heartbeats' delay. While many are late, a failure needs a leader's ISR removal, or a longer timeout |
| A broker replaced a connection after 1 s of silence, and sent no heartbeat until three more round trips | The timeout follows the round trip, up to 4 s. So does that of its metadata source |
| Replicas repeated all proposals every 250 ms, ahead of the heartbeats | `ProposalWindow` |
| Answers to heartbeats queued behind up to 4 MiB of pushes per heartbeat | 256 KiB that are unconfirmed, 40 MB/s in total, and none on a congested link |
| Each closed link was announced to all, and each silent broker probed four times a second | Not while congested |
| Without an active controller, each broker sent 30 pings a second | 10, and at each change of its report |
| A broker was revived after 200 ms, however often it failed | Doubling to 3.2 s |
| Each delta was one message per broker | A source of 500 brokers answers each at most every 100 ms |
| 37,000 packets a second at rest | Half the heartbeats above 256 brokers. About 20,000 by calculation |

These change only timeouts and the choice of messages. No lease became longer, and no rule about who may join an ISR changed, so no model was extended.

## Options

- **Count gaps between heartbeats** instead of their delay. Rejected: successive freezes of brokers would look like congestion, and delay their own detection.
- **Ask the standbys.** They share the link in the case that failed.
- **A connection of its own for pushes.** Not built: it shares the link's queue anyway. An answer can therefore still wait behind 256 KiB.
- **Answer only every third heartbeat.** TCP would acknowledge the others in packets of their own.
- The simulator's new fault found that a return of leadership during congestion stopped a partition for over 5 s. Returns now wait.

## Measurements

`bench/fleet/run-throttled-controller`: 18 brokers and 7,992 partitions on four cores, with all controllers behind one link. Old (791eaec7) and new mostly alternated, at a load average of 80 to 140.
Every record was verified. Two more runs, one of each, did not start, because a repeated CreateTopics found its own topic.

| | Before | After |
|---|---|---|
| Brokers failed and revived | 4, 5, 1, 4 | 0, 0, **4**, 0 |
| ISR changes | 6,517, 6,752, 2,235, 5,588 | 0, 0, **7,141**, 0 |
| Longest stall, s | 16.5, 22.1, 22.4, 9.5 | 3.5, 4.2, **12.4**, 0.9 |
| Stable after the throttle, s | 3.5, 3.0, 1.4, 2.6 | 0, 0, **5.0**, 0 |

**The old build also meets the target of 10 s here:** 18 brokers do not sustain the loop once the link is free. Raft shares the link, and loses its leader in most runs.
In the bad run, the controller lost its leadership before the failures committed, so their reason was not logged. Presumably four times the delay was still too short under that much loss.
Using the full 8 s whenever a quarter of the brokers are silent on a congested link is left to try.

## Detection of real faults

`experiments/stability/measure-detection`, five brokers, both builds at the same time; three faults of each kind. The times include a metrics scrape.

| ms | Before | After |
|---|---|---|
| Kill: failed | 253, 182, 237 | 291, 216, 177 |
| Freeze: failed | 1,023, 962, 1,021 | 986, 961, 951 |
| Hung disk: first ISR change | 1,095, 1,115, 1,047 | 1,119, 1,057, 1,071 |
| Hung disk: failed | 1,701, 1,696, 1,573 | 1,692, 1,601, 1,645 |
| Leader cut from its followers: replaced | Hidden by returns of leadership | 1,668, 1,600, 1,449 |
| Longest stall, with kills, freezes and cuts; with hung disks and cuts | 2,237; 2,976 | 2,406; 2,967 |

**Cost.** On a congested link, a frozen broker that follows no partition, or only in ISRs of two, fails up to 8 s later. Above 256 brokers, a pause of 0.8 s can fail a broker, where it took 0.9 s.

**Tests.** `CongestedLinkTest`, `LargeClusterTrafficTest`, and the mutation `CONGESTED_LINK_FAILS_BROKERS`. The limits of pushes, probes and pings have no test of their own.

## Regression: a few late brokers counted as congestion

**Found by** an independent tester, a model. Two late brokers of five delayed the failover of an unrelated frozen leader to 7.3 s, and stopped every return of leadership without a time limit.
The cause was the threshold: a twentieth of the brokers, and at least two, enabled the effects on the whole cluster.

Those effects now need a majority of the brokers that are heard. Below it, only the late brokers get the longer timeout. The balancers pause for at most 20 s.
In one run of each of the tester's scripts, writes resumed after 1.1 s, and the leaderships returned after 11 s. `CongestedLinkTest` has a test for each of the three rules.

**Cost.** After 20 s of congestion, a return of leadership can again stop its partition for seconds. Until most brokers are late, one without a late heartbeat fails after the usual timeout.
The throttled benchmark above was not repeated with this threshold.
