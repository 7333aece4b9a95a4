# Controller quorum on MicroRaft

## Problem

The controller's state thread handles broker heartbeats, so it must never wait for a sync. MicroRaft's
store is synchronous. Controllers must also survive an empty, old or damaged disk (R13); the earlier
model of that protocol treated peer queries as atomic. Figures are simulated unless stated.

## Syncs off the state thread

| Option | Verdict |
|---|---|
| MicroRaft on its own thread, blocking in the store | Not built. Raft's heartbeats stop during a slow sync, and with a 400 ms timeout a shared disk deposes the leader. |
| Queue writes, and hold every message until they are durable | Not built. The leader's sync and the followers' syncs would run one after the other. |
| Queue writes, hold votes and responses, and replace the leader's flush task | Chosen. Syncs overlap, and the followers commit while the leader's disk is stalled. |

The price is a dependency on MicroRaft's implementation classes. Held responses cannot serve as
heartbeats, so a status message does, and the same message is the R13 report.

## Reports that are not atomic

Reading the vote handler showed a hazard that the atomic model could not have. A vote request of an
earlier process can arrive after the peer has reported. The peer records the vote, and later grants it
again to the same node ID without comparing logs. Incarnation numbers are random, since a counter would
be rolled back with the disk, so they cannot be ordered. Instead each voter receives only on the
connection that it opened: its own reconnects order the peer's processes.

Resetting the leader's `matchIndex` directly would avoid the election at each start. That election
takes 4 ms at the median, so the rule stayed as it was.

Status messages carry the term. This replaces the planned workaround of injecting a vote request after
a rejected pre-vote.

Each safeguard was removed alone, with 2,000 seeds of `FaultScenario`:

| Removed | Failing seeds |
|---|---|
| Nothing (60,000 seeds) | 0 |
| Joining in a higher term | 1,982 |
| Dropping candidates behind a reported position | 572 |
| Waiting for the second peer's report | 111 |
| Lowering a reported position | 2 (no progress) |
| Holding responses until durable | 74 |
| Replacing the leader's flush task | 22 |
| The sync itself | 1,408 |

## What failed

- **Exponential backoff of the election timeout.** I expected it to cover slow disks. With syncs of up
  to 2 s, one of 20 seeds had no leader after 30 s: candidates gave up before the vote was durable, and
  each voter had to fail several times to learn the timeout. Now the status says whether a voter is
  syncing, and the candidate waits. Failover after a power loss, 1,000 seeds:

  | Syncs of up to | Median | Maximum |
  |---|---|---|
  | 20 ms | 425 ms | 549 ms |
  | 200 ms | 753 ms | 1,105 ms |
  | 2 s | 4.7 s | 11.2 s |

- **Stale snapshot chunk requests.** MicroRaft answers them in any role and term, and logged an error
  when a restart had taken the snapshot: 34 of 20,000 seeds failed, none of the first 400. They are
  dropped now. MicroRaft logs exceptions instead of throwing them, so the tests fail on any logged error.

## Real processes

Three JVMs with real sockets and files, pinned to the same two cores of a shared machine, appended 1 KB
every 5 ms. The throwaway driver was not committed. Each range covers four faults, and the state hashes
of the voters agreed throughout.

| Load | Elections in 40 s without faults | Leader killed | Leader stopped (SIGSTOP) |
|---|---|---|---|
| None | not measured | 109 to 208 ms | 473 to 595 ms |
| Four busy loops on the same cores | 0 | 346 to 640 ms | 633 to 674 ms |
| The same, with 32 MiB entries and 50 MiB snapshots | 1 | 381 to 563 ms | 478 to 682 ms |

The simulator's 9 ms after a kill leaves out process teardown and cold code; I did not measure the
share of each. The election after a restart left the quorum without an active leader for 8 to 101 ms.

## Other decisions, from MicroRaft's source

- A snapshot requested shortly before or after another can move the head of its ring buffer back over
  cleared slots. To bound memory by bytes, the leader pads the log with empty entries up to the next
  regular snapshot.
- It wants a snapshot's chunks at once, but serialization runs on another thread. So there are always
  64 chunks, filled later.
- It steps back one index per rejected request. A rejection now carries the follower's last index: a
  follower 2,000 entries behind catches up in under 200 messages.
- It resends an unanswered request, however large, after one heartbeat interval. Connections are
  reliable, so the timeout is ten times longer and a reconnect triggers the resend.

## One log file

Segments would avoid rewriting, but damage in an early segment can leave later entries on a stale
prefix, and after a failed sync the page cache shows records that never reach the disk. The log after a
snapshot is small, so it is one file, rewritten at each start and snapshot.
