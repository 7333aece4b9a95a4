# The test suite

0.1.0 had four history checkers, five load generators and five wire clients, each with its own subset of checks. None noticed a
group that stopped committing, or one that paused and later caught up outside a measured failover. `./mvnw verify` took over an
hour on 2 cores, and the server turned Netty's leak detector off in a static initializer, so no test could turn it on.

## Checkers

One checker cannot serve both uses: the benchmark needs four bytes per record, and real-time checks of offset queries need the whole
history. Two without shared code also check each other. The other checks moved as follows.

| Old check | Now |
|---|---|
| `bench.verify`, all nine kinds | Unchanged: the streaming checker |
| `VerifiedLoad` | Unchanged; it was already a driver of the streaming checker. `CommitProbe` keeps its one comparison |
| `history`, all sixteen kinds | Unchanged: the offline checker |
| `ClientHistory`: each input line is in the log once | `LOST_RECORD`, `DUPLICATE_RECORD`, `CHANGED_RECORD`, `INCOMPLETE_HISTORY` |
| `ClientHistory`: each key's lines are in order | `REORDERED_RECORD` with the key as the producer; a key in two partitions is `CHANGED_RECORD` |
| `ClientHistory`: a consumer never skips | `OFFSET_DISCONTINUITY`; a step back is passed on as an assignment |
| `ClientHistory`: the distinct deliveries equal the log | `DIVERGENT_FETCH`, `UNDELIVERED_RECORD` |
| `ClientFailoverTest`: the acknowledgements equal the log | `MOVED_RECORD`, `INCOMPLETE_HISTORY`, the new `UNEXPECTED_ACKNOWLEDGEMENT`; `ClientOutput` still refuses offset -1 |
| `LibrdkafkaFailoverTest`: log, deliveries and acknowledgements equal the sends | The same kinds, without assignments, so no redelivery. Its latency limits stay in the test |
| `BackgroundLoad`: no failed send | `CLIENT_ERROR` |
| `BackgroundLoad`: the log equals the acknowledgements | `LOST_RECORD`, `MOVED_RECORD`, `DUPLICATE_RECORD`, `CHANGED_RECORD` |
| `BackgroundLoad`: one group receives each record exactly once | `RecordedLoad` requires it of two groups and a consumer without a group |

The move exposed two holes in the offline checker: it accepted a second acknowledgement of a record, and a group that fetched nothing at all.

**Progress.** A limit in wall-clock time would fail every test with a deliberate outage. Both checkers therefore count only the seconds in which
the partition acknowledged a record. That also needs no timer thread: the first acknowledgement of each second runs the check. A partition
with few records reaches the limit late, and is covered only by the final check for undelivered records.

**Gaps.** Accepting any jump of about 10^12 would also accept the loss before it, whatever its size. A test declares the exact range instead, and
the checker renumbers the later offsets, so every other check applies across the gap. After a gap that removes delivered records, the streaming
checker forgets that partition's sequences, because a producer may retry such a record.

## Load generators and wire clients

Two Java generators remain, one for each checker. `BackgroundLoad` existed because the others assumed a fixed partition count; the recorder now
follows added partitions. `OperationsTest` keeps its rate per producer and its client timeouts, but now has the recorder's four producers, record sizes and manual
commits. The librdkafka script stays, since replacing it would change a fault test's workload.

The wire clients differ in transport (socket, Netty, simulated session) and must. They now share the header encoding and response decoding of
`wire-client`. Only one of them had checked for trailing bytes.

## Leak detection

Netty reports a leak only after a collection and a later allocation, and a short test may have neither. Each node therefore polls a marker file, whose deletion
requests both. `jcmd GC.run` would cost a JVM start per node and allocate no buffer. The level `paranoid` records a stack trace for each access, so
the detector uses `simple` without sampling. No leak was found.

## Time

All figures are from a 32-vCPU machine that other builds saturated (load average 15 to 80), in single runs.

| Start of six nodes | CPU seconds | Decision |
|---|---|---|
| Production options | 26 | Kept for classes that limit stalls |
| C1 only | 15 | Used |
| C1 and a class data archive, which takes 8 s to create | 12 | Used from the second cluster of a build |
| The same with `AOTClassLinking` | 10 | Not used: the archive then depends on more JVM options, which tests vary |

| Other attempt | Result |
|---|---|
| C1 for Maven, `verify -DskipTests` on 2 cores | 152 instead of 232 CPU seconds, but 117 instead of 125 s, since the build is one thread. Reverted |
| The archive for command-line processes | 1.2 instead of 1.3 CPU seconds; picocli's class files are too old to be archived. Tests whose subject is not the process call the command in their own JVM |
| One cluster for several classes | Not built: an estimated 20 s saved, half of it lost to the idle cluster during other classes |
| System tests beside the simulator's campaign | Not built: the campaign takes every core from tests with stall limits |

| `taskset -c 30,31 ./mvnw verify`, cores shared, all optional programs installed | Time | CPU |
|---|---|---|
| First tags and C1 nodes, without Spotless | 17.5 min | 29.3 min |
| The archive, more tags, and the new tests of the correctness work (b25fff1) | 19.1 min | 29.0 min |

In the second run the modules before `system-tests` took 7.7 minutes, and some 70 unit tests failed early on outdated fixtures. After it, another 3 minutes of tests
were tagged or made faster, which extrapolates to 16 minutes on such a machine and about 24 CPU minutes. The target of 15 minutes is not shown; it needs a
run on two idle cores. The guess that idle waits dominate was wrong: the suite is bound by CPU, much of it JVM start-up.

## Rolling upgrade

`RollingUpgradeTest` runs the real 0.1.0. Upgrade, rollback and finalization stalled clients for at most 0.4 s in its first run. After finalization, a 0.1.0 broker
refuses to start, but with its message for foreign files, which suggests an empty directory. A 0.1.0 controller did not refuse: it joined the quorum and never became ready.
The test does not yet assert that refusal.

## First complete run

`.ci/run` on 22 loaded cores took 15:18 for 1,868 tests, of which four failed.

| Test | Cause | Change |
|---|---|---|
| `CampaignTest`, seed 286 | With a short return delay, a leader without followers got its partition back before its successor had shrunk the ISR | Product: 5 s without a return after a hand-over |
| `FullFileSystemTest` | The watchdog outlived its broker, in a working directory on the data volume | Product: it starts in `/` |
| `ReassignmentThrottleTest` | The throttle was exact (39,447 bytes after 19.55 s), but the next batch had 8,715 bytes and the test allowed 6,000 | Test: checks the bytes before every read |
| `ControllerGrowthTest` | 5.5 s against 5 s, of which 2 s were quorum formation at a load average of 113 | Test: 5 s from the registrations, as in the other recovery tests, and 15 s from the restart |

The second run took 12:18 on 30 cores for 1,890 tests. `taskset -c 30,31 ./mvnw verify` passed in 13:42 from a fresh clone, on cores of its own.

One test failed in the second run: `ProducerErrorTest` saw two librdkafka acknowledgements with offset -1, and could not say whether the records were
stored. `rd_kafka_dr_implicit_ack` reports a batch that awaits its retry as delivered, without an offset, once a later batch succeeds. The test now
accepts -1 from that client only for a record that is in the log, in that partition.
Fifteen further runs had no such acknowledgement, so that cause is inferred from the source, and a loss of those two records is not excluded.

In the third run kcat exited in `ForcedElectionResumeTest`, because its first bootstrap server was a broker that the test had killed. It now gets `-E`, as
the manual recommends. With one cluster per three cores the load average passed 130, so there is now one per four.

## `PrunedEpochTest`

It failed in two of about ten runs, with no pruned epoch. The controller merges reassignments that arrive within one round, so the test's
170 changes gave about 69 epochs, and 64 are kept. It now waits for each change. Its assertions are unchanged.

Wrong guess: that an earlier checkpoint satisfied its wait. It still failed after waiting for the segment's deletion.

## `ControllerGrowthTest`

It failed in CI at 18.4 s against 15 s, beside seven other clusters. Its limit leaves 10 s for six JVMs to start and register. On eight cores of its own that
took 8.3 s, and beside ten busy loops 11.1 s, which failed in the same way. In both logs the time went into the JVMs' start-up; no node waited for a timeout.
The nodes' logs from CI were not kept. The class now has the tag `exclusive`, and runs alone. Its limits and workload are unchanged.
