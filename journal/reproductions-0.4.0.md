# The reproductions on 0.4.0

**Question.** Do the redesigns of 0.4.0 keep the bugs of earlier releases fixed? The reproductions of sections D (lost or duplicated records, wrong answers)
and F (crashes, hangs, access), with `recreation`, are 110 scripts on real processes. [A patch](../experiments/reproductions-0.4.0/README.md) adapts them.

**Result.** On `f218e043`, all 110 passed at the first attempt. Of the other 38, 33 passed, one passed after an adaptation, and four fail as
[known issues](../docs/known-issues.md). None showed a lost, duplicated or skipped record.

## The release check

Each script ran once on `f218e043`, two to five at once on nine cores, at a load average of 36 to 148 on 32 cores.

| Scripts | First result |
|---|---|
| D, F and `recreation` | 110 of 110 passed |
| The three other variants of `recreation` | Passed: 0 of 22 consumers missed or repeated one of 600 records |
| Section N | 17 of 19 passed |
| `deployment/` | 12 of 14 passed. The variants `--read-only` and `--collector` passed, and `--peer` failed |
| `stress/` | 4 of 5 passed |

| Failure | Evidence | Cause |
|---|---|---|
| `limits/writes-refused-after-quorum-loss-in-leader-move` | Writes were refused for the 15 s that it tries | Known issue, `PartialFailureTest` |
| `limits/member-leave-lost-in-coordinator-failover` | The partition was reassigned after 46.5 s, a session timeout | Known issue, `KnownGroupIssuesTest` |
| `deployment/java-consumer-disconnected-at-tls-key-update` | Three connections were closed, and every record arrived | Known issue, `KeyUpdateTest` |
| `deployment/p521-certificates-unusable` | A P-521 client under a P-256 authority cannot connect. With `--peer`, the nodes exit | Known issue, `TlsFilesTest`. A node's refusal of such a key is documented, and its error names the rule |
| `stress/slow-partitions-waste-disk-beside-retention` | 3.4 MB of batches seemed to take 35.7 MB in 1,001 segments | A changed premise: it sums all segments after deleting `t1`, which undelete keeps. In an instrumented rerun, one segment of `t1` took 27.2 of 32.6 MB. With `undelete.retention.ms=0` it passed: 5.4 MB in 1,000 segments |

Shortly before, the 33 scripts of N and `deployment/` and three of `stress/` ran on `a7316be3`, and 20 of D and F on `313cc541`. They showed the same four known issues, and these:

| Script | Result | Cause |
|---|---|---|
| `deployment/broker-without-free-inodes-never-recovers` | Set-up error | The [reserve](inode-reserve.md) keeps the inodes from running out. The adapted script passes, and still fails on 0.3.3 |
| `stress/expiry-of-short-lived-producers-stalls-writes` | Passed without its trigger: a broker read 27 MB | Undelete kept the expired segments. Adapted, it read 558 MB on `f218e043`, without a stall |
| `clients/retry-duplicated-with-unordered-timestamps` | Set-up error: the record that is to time out was not stored. Its producer got the timeout, and the other four were stored once | Probably starvation. At a load average of 103, the intended leader's event loop stalled for 1.4 s during the topic's creation, and the controller failed it |

Not run: the `--control` variants, the history harness and the stress campaign. Product fixes after `f218e043`, such as `c373a718`, are not covered.

## Earlier runs

Each of the 110 had passed before, but not all in one run or on one commit.

| Run | Code | Result |
|---|---|---|
| All 110, in batches, with the repetitions below | `a54ed20a` to `513cfe48` | Each passed. Five needed a changed premise, besides `cluster init` |
| `recreation`, all four variants | Likewise | 0 of 22 consumers missed or repeated one of 600 records |
| `run D recreation`, six at once, on a freshly patched copy | `b2a1b751` | 71 passed, and 1 set-up error |
| `run D F recreation`, eight at once, with the default compiler | `6bca436b` | 109 passed. In `clients/producer-refused-forever-after-failed-batch`, the set-up's ListOffsets got `NOT_LEADER_OR_FOLLOWER` after two brokers had resumed, and is not retried. It passed 3 of 3 on `d46dc029` |
| `run D F recreation`, six at once on 12 shared cores, at a load average of up to 78 on 32 cores | `1a0e67cd` | 107 passed. `groups/added-partitions-unassigned-with-kafka-python` failed with the symptom of the [client's race](bug-static-member-inherits-outdated-assignment.md). In `scale/metadata-refused-for-numbered-topics`, 118 of 1,027 partitions waited over 5 s. In `scale/fetch-stalls-behind-throttled-metadata`, a metrics request failed. Those two ran at the same time, and each passed alone on six cores |
| 27 scripts that delete or expire data, after undelete | `57d4fd61` | 23 passed unchanged. Three waited in vain for dropped segments, and pass with `undelete.retention.ms=0`; so does a fourth that was run only with it. `clients/retry-duplicated-after-records-deleted` got that setting to keep its trigger. Its DeleteRecords then timed out once at a load average above 140, without a known cause, and it passed on `85880007` |
| The five adapted scripts with `--control` | `a54ed20a` with the fix of `cluster health` | All passed |
| The same five | `60f67e3` | All still fail, each with its original symptom |

The others ran on eight cores or fewer of a busy machine. Outside `control/`, `datapath/`, `scale/` and section F of `security/`, the JVMs had `-XX:TieredStopAtLevel=1`.

## Failures under load

The first attempt ran eight scripts at once. That put about 17 runnable threads on each core, and was abandoned.

| Script | Failure | Evidence | With fewer at once |
|---|---|---|---|
| Four of `datapath/` | The first request's connection was closed | Before any trigger. No logs were kept; the later run below shows the watchdog doing that to a starved broker | Passed, apart from the next row |
| `datapath/abandoned-time-lookups-fill-heap` | The broker lost its leadership | Its event loop stalled for 1.2 s during the set-up, and it was failed 8 s before the first request of the trigger was refused | Passed |
| `control/missed-topic-deletion-keeps-broker-out-of-isr` | A metrics request timed out after 3 s | None beyond the load | Passed |
| `control/leader-behind-mtu-black-hole-is-not-replaced` | A stall of 7.1 s | None beyond the load | Passed, 2.7 s |
| `clients/retry-duplicated-after-records-deleted` | The set-up's reader got no record within 3 s | Six clusters and a load test were starting. No logs were kept, so the cause is not shown | Passed 4 of 4 |
| `scale/fetch-stalls-behind-throttled-metadata` | 6.7 s for 23 consumers | It shared eight cores with six other scripts | See below |

## The stall of 33 s

`scale/fetch-stalls-behind-throttled-metadata` once stalled one consumer for [33 s](client-isolation.md#stalls-that-remain-open). Alone on six, four and
three cores, its longest delivery took 0.4, 2.2 and 2.3 s. But in the third run the Java producer got no response from one broker for 30 s, although consumers
had received the records of its first four unanswered requests within 0.5 s.

The first guess was a lost wake-up in `Session`. Reading the code showed none, and the responses were due just when the script began to reset connections.

The script rejects packets to the local ports of a broker's connections to the controllers. Linux gives the same local port to connections with different destinations,
so the rule also matches responses to a client. The reset then closes only the broker's side. A client that merely waits notices nothing until it sends again, or its request times out.

An instrumented run found two such port collisions in 36 resets. A forced one left a consumer's connection half-open for 8 s, until its next write.
That fits both stalls, and does not depend on the release. It is an inference: neither stalled run recorded its ports.

The patch matches both ports. On six cores the script then passed with 67 ms, and still failed on `60f67e3`: 30 s for 17 consumers, behind 212 MB/s of Metadata.
The other script with this fault passed too. Both are races, so one pass proves little.
