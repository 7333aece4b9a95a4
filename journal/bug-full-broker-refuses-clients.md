# A broker at its connection limit refused every new client

An independent tester, a model, found it in a run of 0.4.0 on 90 machines.

**Symptom.** A coordinator at 16,500 connections refused all new ones for four minutes, and stayed ready and leading. Another broker led nothing, and kept 13,874 connections of a group that had moved.

**Cause.** Only unauthenticated connections made way, and the controller knew nothing of the limit.

**Fix.** Each new connection replaces one that has been idle for 5 s, group members' first. A broker that refuses for 5 s [hands over its leaderships](load-shedding.md).

| Rejected | Why |
|---|---|
| Keep a reserve by closing idle connections early | Each disconnect makes a Java client refresh its metadata, up to 1.7 MB |
| Stop accepting until one is closed | A connection in the backlog would look younger than it is, which the rule for late requests forbids |
| Choose on the network thread | It does not know whether a request is unanswered. The session's thread closes between two requests |

**The first version stopped brokers.** It sorted connections by a value that network threads change, and the sort threw. Five brokers exited on 24 machines, and one in a local run that still verified,
so we missed it there. The sort now uses copies, and an exception only refuses the new connection. The first test of that passed without the fix; it now ranks 30 times.

**Tests.** `IdleSessionsTest`, `KafkaListenerTest.replacesIdleConnectionAtTheLimit`, `ClientLoadTest.fullBrokerHandsOverItsLeadershipsOnlyWithoutIdleConnections`.
The tester's script, with 400 idle connections, gets its acknowledgement after 0.2 s.

`experiments/load-shedding`, with 4,000 members, 1,800 producers and a limit of 6,000, on three saturated cores. The first two rows alternated, and the third ran afterwards. They include load shedding.

| Build | Refused | Unacknowledged of 89,939 | p50, s | p99, s |
|---|---|---|---|---|
| Before | 36,121, 40,757, 45,161 | 1,985, 4,339, 2,121 | 4.4, 3.2, 2.7 | 48, 17, 46 |
| First version | 0, 34 (with the exit), 39 | 0 | 2.6, 6.9, 10.8 | 19, 24, 34 |
| Final | 0 | 0 | 3.5, 3.6, 5.8 | 18, 12, 22 |

The first row's latencies omit the records that never arrived. The final runs evicted 2,300 to 2,900 connections.

**Cost.** A request that is on its way when its connection is evicted must be repeated, and with `acks=0` it is lost. With shards, a client can be refused once.
Connections that have sent no request are not evicted; they end after `client.transfer.timeout.ms`. Each queued response stores a timestamp, which was not measured.
