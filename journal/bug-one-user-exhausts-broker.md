# One user could use all connections or group memory

Row X5. A model found it by comparing the manual with the promises.

**Symptom.** With busy connections up to `client.max.connections`, or with groups up to their memory limits, one user had all others refused.

**Cause.** The limits were the broker's alone.

**Fix.** The main job can run as one user, so a user alone must keep nearly everything.

- Connections: a principal may have 32 times the slots that no principal has (`ConnectionShares`).
- Groups: beyond the ordinary thresholds, each principal gets a small reserve (`PrincipalReserve`). Only growth inside it is attributed, so no record needs a principal.

| Option | Verdict |
|---|---|
| A fixed limit for each user | Rejected: no default suits both one user and many |
| Evict connections of the largest user for a smaller one | Rejected: any user could disconnect half of the main job |
| Store each group's principal | Rejected: a new format, and existing groups have none |

The first version closed a refused connection at once. KafkaJS retries a disconnect only before it authenticates, so it failed at its start, where it had recovered before.
Its first Metadata request now waits for a slot. With a limit of 1,000, Java, librdkafka, kafka-python, aiokafka and KafkaJS then recovered from a refusal of 6 s.
With a limit of 100, the three remaining slots did not hold all five, and KafkaJS and aiokafka still failed; aiokafka also did before the change.

**Tests.** `KafkaListenerTest.principalLeavesConnectionsForOthers`, `SaslTest.closesConnectionBeyondShareOfItsUserBeforeItsFirstRequest`, `MemoryLimitTest`.

**Cost.** One user gets 97% of the connections, and its refusal now follows the handshakes. Its offsets get 97% of a share.

**Limits.** About three users together can still use all connections. Offsets of open transactions, transactional IDs and assignments are not attributed.

## A user took the reserved connections

An independent tester, a model, saw one user reach 329 of 330 connections, while another's producers timed out (`one-user-takes-reserved-connections`).
A connection beyond its principal's share evicted any idle one, whose client then reconnected into the reserve. It now evicts only one that counts towards the same share.

**Test.** `SaslTest.userBeyondItsShareEvictsOnlyItsOwnAdmittedConnections`.

**Open.** The same tester saw one user's refusals make the broker shed its leaderships (`ClientLoadTest.refusalsBeyondShareOfOneUserStartNoShedding`).
A principal is refused only once 97% of the limit is in use. Both options were rejected by reading, and neither was built:

| Option | Verdict |
|---|---|
| Do not count these refusals | With authentication they are nearly the only ones, so a full broker would refuse the main job indefinitely |
| Count them only while no other principal is connected | One monitoring client would have the same effect |

## A user took all offset memory after failovers

The same tester saw one user exhaust a share after three restarts of its coordinator (`one-user-takes-all-offset-memory`), because each new coordinator granted 2% again.
A grant is now at most half of the memory that is still free, also for members. So each further user or failover takes at most a third of the rest.

**Test.** `MemoryLimitTest.offsetsOfOneUserLeaveMemoryForAnotherAfterFiveFailovers`.

**Open.** That only slows the exhaustion (`offsetsOfOneUserLeaveMemoryForAnotherAfterTwentyFailovers`). Ending it needs each group's principal in the log.
Attributing a group to whoever next commits was rejected, because a user that only creates groups avoids it.
