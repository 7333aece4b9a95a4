# Open files, repeated elections and long polls in the fleet

[The profile of a rack's failure](fleet-profile.md) left three questions: why a client process ran out of open files, why a controller became active
seven times in a cold start, and why consumers stalled after the machine had idle cores again.

## Open files: the benchmark's shards

**Wrong guess:** that a rack's failure leaks connections, in the light client or the broker. Sampled every 5 s, no client process had more than 14,000 of its 20,000
files during the failure. Yet that run failed with `Too many open files`, and verified every record.

Each of the 15 shards stops once it has received nothing for 10 s, and its consumers left their groups. A shard that stopped later thus received the partitions of all others, and
connected to their leaders. Such shards now close without leaving. That is also stricter: no other shard can deliver a record that a partition's owner had missed.

With 18 brokers and five shards, of which one drained for 20 s longer, that shard's files rose from 5,550 to 11,662 when the others ended, and now stay at 5,542.
Our first reproduction showed no rise: with three shards and twelve topics, no two shards share a topic. On 90 brokers, no client process has since exceeded 15,500 files.

## Cold start: each leader paused in turn

With nine brokers on four cores, each controller that won an election then paused for 0.9 to 1.3 s, in code that it had never run. The timeout is 0.4 s, so the next one won, and paused.
A controller that had been active for 170 ms also resigned, because it missed seven brokers that a standby heard.

| Option | Result |
|---|---|
| A longer timeout | Not built: every failover of a silent leader would take longer |
| Slow down MicroRaft's clock after a pause | **Unsafe**, found before it was built: a deposed leader would also step down later, and confirm brokers meanwhile (R10) |
| Followers alone wait twice the longest recent pause of any voter, up to 2 s, for 30 s | Chosen (`PauseTracker`). A leader's power loss within those 30 s costs up to 2.05 s instead of 0.5 s. A kill still costs 11 ms |
| No comparison of broker contacts in a leader's first second | Chosen. The failure detector's grace period is longer |

On 90 brokers, a controller then became active once instead of nine times. **The stall hardly changed,** from 61 to 58 s, so the elections were not its cause.
A starting broker takes about 6 CPU seconds, over 40% of them for loading and compiling, and the clients took up to 27 cores for refused connections before the first port opened.

## The light clients' Metadata limit

A process allowed 64 MB of Metadata responses in flight per event loop, and counted each as 1.68 MB. The fleet's consumers request one topic, 0.14 MB. So 2,000 consumers
refreshed 76 at a time, a queue that stock clients do not have. The limit now counts topics. **This changes the benchmark and not the product;** it makes the burst larger.

## A Fetch between two responses

A Metadata request ends the long poll before it. The consumer sends its next Fetch on that response, before it has read the new leaders, and cannot add the moved partition until that Fetch returns.
Only offset lookups shortened such a poll, and only for 100 ms, which an overloaded client misses. Now the first poll after either is short.

`SCALE_DIVISOR=10 SETUP_SECONDS=22 bench/fleet/run-target rack DIR --set duration_s=15 --set rate_per_broker=60`, on four cores of a busy machine, alternating, with only this change:

| Longest stall, s | Before | After |
|---|---|---|
| A rack of three killed | 4.1, 5.2, 4.7 | 3.9, 3.0, 3.1 |

A consumer that follows a leader hint, and has read no record of the partition yet, makes no lookup. It still waits for its poll, 3 s in this workload. Ending the polls of neighboring partitions
at each election would cover that, but was not built: it gains nothing at the default of 500 ms, and adds responses during a failure.

## Ninety brokers

One run each, on two machines of one type, not alternated. The changes were measured only together, with [that of slow marks](bug-coordinator-marked-slow.md).
The host withheld 356 CPU seconds from the first `rack` run, and 43 from the second.

| Longest stall, s | Before | After |
|---|---|---|
| `rack` | 17.6 | 12.1; 11.6 in a later run |
| `rack-pattern` | 12.5 | 12.1 |
| `rolling-restart` | 10.4; 6.5 on an earlier day | 6.2 |
| `all-nodes` | 61.1 | 57.9 |

- A rack's failure keeps the machine near saturation for about 9 s. We infer that a poll of 3 s accounts for the rest, but did not trace a stalled partition.
- The rolling restart's worst 40 s contain two moves of coordinators. Eleven of its twenty windows of 10 s stayed below 2 s.
- With nine brokers, a group's coordinator was replaced in 2.6 s (KIP-848) and 2.8 s (static), and a KIP-848 deployment paused 5.1 s, when they had all 32 cores before these changes. The new coordinator spends
  only 0.4 CPU seconds on loading the group, so we did not optimize that. Holding requests for longer than 500 ms would save a client's backoff, but approach the request timeout of `config/clients`.
