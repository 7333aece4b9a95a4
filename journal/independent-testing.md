# Independent testing of 0.3.0

Each tester was a model that wrote none of the code and did not read this journal. All ran unchanged builds as separate processes on one
machine, mostly under heavy load from other work. A find repeated, and passed without its trigger. Each has a `bug-*.md` file, or a
paragraph in the file of the fix that caused it.

## Before the fixes

| Part | Finds | Passed |
|---|---|---|
| Core | A WAL discarded after three read errors; a store discarded for bytes after one manifest; a full leader kept beside a slow follower; a controller that missed one broker, or was slow, stayed active; retention after a clock error | Ten histories with 550,000 records under power loss, flush failures, latency and corruption; 54 controller faults; 16 power cuts in a truncation; 280,000 producers; the scrub across a restart |
| Clients and groups | A renumbered Java retry stored twice; an assignor forgotten, members expelled and a regular expression widened in a failover or pause; two faults of large classic groups; incomplete listings; a group not found during a migration | franz-go 1.22.5 and sarama 1.62.0 under faults; groups without a quorum; 10,000 members through a failover; group ACLs; 18,126 lookups by time |
| Operator's tools | Gap batches counted by retention; three faults of `quarantine restore`; a false success of `finalize-upgrade`; commands under ACLs; two alerts; no offsets topic at the replica limit; cancelling a decommission's move; two owners as a regex member joined | Upgrade, rollback and finalization from both releases under load; backups; duplicate node IDs; expired certificates; nine alerts |

## On the fixes

| Fixes | Regressions | Cases that the fix missed | Not tested |
|---|---|---|---|
| Replication and commands | 6 | 1 | Mixed clusters; re-registration under load |
| Storage | 2 | 4 | rsync; large logs |
| Producers | 4 | 2 | Go clients and Java 3.9 |
| Controller | 6 | 1 | D32, F17, F25, F26, F28, N4 and N12 were only read |
| Groups | 4 | 0 | The commit epochs of franz-go, KafkaJS and aiokafka |
| Requests and connections | 4 | 1 | Mixed clusters; the triggers of F1, F4, F11 and F16 |
| Restore, and the follow-ups in storage and replication | 1 | 5 | D25, F24, the slow mark's duration |
| The follow-ups for producers and the controller | 1 | 2 | Producers through an upgrade |

These testers also read the changes to existing tests. They judged the producers' simulated checks, the controller's `FaultSimulationTest`,
`ClusterScenario.forceElection` and `RestoreOperator` weaker than before, and those were narrowed afterwards. The last tester accepted the three of the
controller. It still found `ConflictCheck` and `ProducerActor` more lenient than the new rules need. `ConflictCheck` was narrowed once more, which no tester has read.

Two costs stay. A lone replica serves no reads ([why](bug-fetch-high-watermark.md)). After a partly healed outage of all links, the
[hand-over backoff](bug-leader-that-cannot-commit.md) delayed writes by 5.9 s instead of 2.6 s.

Under CPU contention, D4's script with kafka-python 2.3 sometimes hangs: 3 of 8 runs, against 0 of 5 without contention. When its last retry ends in a
connection reset, the client's `_fail_batch` raises "'KafkaConnectionError' object is not callable". A shortened copy of the script also timed out in
10 of 15 finished runs on 0.2.0.

## Leads that nobody has run

- A damaged header in an unused WAL file would mark all partitions as damaged.
- The copy marker is renewed before repairs finish, so a crash then might skip the full check of a restored directory.
- A broker that restarted without a free byte did not serve within 30 s, once, also on 0.2.0.
- `cluster recover` of 0.2.0 hangs on a cluster of feature version 3.
- A decommission does not warn of unrestored quarantine files; `reset-offsets --to-offset` accepts an offset in a gap; moves ignore the replica limit.
- `cluster top` printed nothing within 40 s with three of seven brokers killed, on both builds.
