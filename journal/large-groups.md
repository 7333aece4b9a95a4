# A classic member's restart takes constant time

**Problem.** Restarting 500 static members of a group of 10,000 ended brokers with `OutOfMemoryError`. Kafka builds the whole group's record for each
restart, and all of them waited for one write. Each departure also scanned all members three times, and rewrote that record.

| Cost of one member | Now |
|---|---|
| A static restart polls all members for a protocol, and builds the group's record | `StaticReplacement` polls only if another protocol has become common to all |
| It, and a departure, logs the whole group | One member's record at feature version 4. Below, the group's record once per write |
| It parses all assignments, to find an unassigned partition | Once per generation and change of topics |
| A join or departure compares all members with the log and with the record | Kafka changes the session timer of each such member, and its key names the member. If the counts still differ, all are compared |
| A departure recounts the group's memory | Once per generation, or per eighth of the members |
| A write grows while its predecessor is in flight | Above 8 MB, requests wait in order |

| Other option | Result |
|---|---|
| Only encode one group record per write | The prototype. The broker survived, but a restart took 70 ms of the group thread |
| A live record for each member | Not built: every rebalance would need tombstones, and compaction an order. A change is instead applied to the group's record, which compaction copies |
| Refuse requests while the write is full | Not built: the retriable error of a classic heartbeat is success, which would hide a rebalance |
| Treat a change of an unknown member as corruption | **Wrong**, found before it ran: a finalization within one write puts a change ahead of the record that has its member |

## Measurements

`experiments/large-groups`: 10,000 members restart, 500 every 2 s, each down for 2 s. **The target of 5 s has not been measured on a quiet machine.**
Nine brokers and all members shared four cores with a test suite, at a load average of 50 to 190 on 32 cores. The runs were not alternated three times,
and the changes were measured only together. Every run is listed.

| Longest pause of a partition | Before | After | Group thread's CPU time |
|---|---|---|---|
| Static | Two brokers ran out of heap | 11.0 s, in which the coordinator moved; 2.5 s | 6.1 s after |
| `cooperative-sticky` | 76.6 s; 90.8 s | 5.9 s; 4.6 s | 90.9 s before, 8.6 s after |
| KIP-848, whose code did not change | 9.0 s | 6.3 s; 5.8 s, with a p99 of 3.3 s | 15.6 s after |

The CPU time is that of the last run, and includes 50 s of heartbeats and commits.

## One coordinator move per failure

A restarted broker got its offsets partitions back, which interrupted a KIP-848 group a second time.

| Option | Result |
|---|---|
| Never return an offsets partition | Not built: a rolling restart would leave coordinators on fewer brokers, whose member memory and connections are limited |
| Skip busy ones in the balancer | Not built: an election of preferred leaders would still move them, and the balance by load ignores brokers that lead for another |
| Make the successor the first replica while the failed broker is down | Chosen, for a busy partition that is its successor's only one. An order that an operator sets among live brokers stays. A new controller knows no load until the next reports |

In one run with static members, no member lost its coordinator at the broker's return; in one with KIP-848 before the change, all 10,000 did.
**The target of 2 s after a kill is missed** under the load above: members were without a coordinator for 3.6 s at p50, and for at most 8.0 s.
The group threads used 1.6 s of CPU time in that step. The load of the log was not optimized.

## Silent classic members

Each failover restarted the session timeout of a classic member that had closed while its coordinator was down. Its silence is now logged every 10 s as a
change of that member, as for KIP-848. One session timeout remains, because the coordinator never received the LeaveGroup.
