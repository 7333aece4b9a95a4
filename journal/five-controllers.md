# Five controllers, and growing from three

## Problem

A starting controller needed a report from every other one, so a power cut that one machine did not survive kept the
cluster down. Rule R13 now lets three credible peers of five suffice. The membership was fixed in the configuration.

## Membership

| Option | Verdict |
|---|---|
| Restart every node with five configured controllers, then switch | Not built. It restarts all brokers. |
| MicroRaft's membership entries | Rejected after reading `RaftState.logReplicationQuorumSize`. With four committed voters it commits on two. A previous leader that holds the uncommitted set of five can be elected by three others, and lose that commit. |
| Entries of our own, and `MemberView` sets MicroRaft's members after each task | Chosen. MicroRaft always sees an uncommitted change, and so uses the majority. |

What the model of R13 does not cover:

- An empty log names no voters, since a configuration of five may join a cluster of three. The leader sends the membership
  with the first entry and with snapshots. Without any log, all configured controllers must agree.
- An empty disk cannot be flagged by a record, because its feature version is unknown and 0.1.0 must still read it. The
  absence of the record `CaughtUp` is the flag.
- MicroRaft counts a delayed pre-vote of the previous term. Those are dropped. No test isolates this.
- `cluster recover` relied on everybody waiting for the recovered controller. Four of five could learn its term and elect an
  old log in it. A log of an earlier generation than the term now needs the reports of all.

## Evidence

`FaultSimulationTest -Draft.firstSeed=10000 -Draft.seedCount=8000`: no failure in any of its four layouts. Twelve of the 13
mutations fail their scripted schedule on 10 of 10 seeds, and `HIGHEST_REPORT` on 9. The two that concern ballots are checked
against scripted peers, by the vote and the durable term; I did not construct the schedule with two leaders in one term.

Real processes, all on ten cores and a shared disk: three brokers, five controllers, 1,333 partitions, 20,000 records written
just before `kill -9` of all nodes, no load during the restart. One broker and one controller stayed dead. From the
`start-node` commands, `cluster health` saw every partition writable after 8.2, 8.8 and 8.8 s, and a new `produce` command
had its acknowledgement after 9.5, 10.2 and 10.4 s. Both include the start of those JVMs and R8's wait of 2 s.

## Wrong guesses

- I expected a 0.1.0 controller to stop at the first entry of feature version 2. It closed that connection, and stayed in the
  quorum. The log file's header now has the version, and peers refuse protocol version 1.
- I expected `cluster health` to show the reason that controllers send to brokers. After a power cut no broker is registered,
  and all closed the connection. They now answer an operator request with the reason first, unless clients must authenticate.
- Two controller tests began to fail, and I blamed heartbeats that coincide with the detector's tick. Timers have a random
  phase per node; the tests had assumed that three brokers time out in one tick, which held only for the old start-up time.

## Host names

| Option | Verdict |
|---|---|
| No cache | Not built. With lookups slower than the protocols' 1 s timeouts, no attempt would ever succeed. |
| A cache of 1 s | Not enough by the timeouts: an attempt to reach a silent old address lasts up to 5 s. |
| That, and a new lookup every 200 ms while connecting | Chosen. `AddressChangeTest`: 1.3 s if the old address refuses, 1.5 s if it is silent, at a load average above 120. |
