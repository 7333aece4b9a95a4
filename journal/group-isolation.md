# Guarding Kafka's group state machine, and bounding group state

## Problem

Independent checks of 0.1.0 found two owners of a partition during a migration, a departed member that a reload restored, a
refused commit that created its group, colliding timer keys, a regular expression that ended two brokers, and an
OutOfMemoryError loop at 6 million offsets. Kafka 4.4.1, which fixes some of these, was not on Maven Central.

## One state machine per group

| Option | Result |
|---|---|
| Prefix timer keys with the current group | Kafka schedules all groups' timers in one call on load, so the group is unknown there |
| Check every request before Kafka sees it | Fixes the known refusals, and not the next one |
| A Kafka shard per group with members, and a temporary one for any other request (chosen) | Keys cannot collide, unlogged state is discarded, and an exception costs one group instead of a partition. Creating one takes about 12 µs, so a request handles at most 5,000 groups: 49,000 took 0.6 s |

The guards need two private fields of Kafka (`KafkaInternals`).

## Kafka's changes after 4.4.0

From `git log --cherry-pick --right-only 4.4.0...trunk` (2af3d9adac1) over the group coordinator, `coordinator-common` and the
timeline collections, and the 4.4 branch. We read the commit messages of the fixes for consumer and classic groups, and the
4.4.0 code that they concern. The other commits were classified by subject.

| Change | Disposition | Test |
|---|---|---|
| KAFKA-21645: two owners after an upgrade during a rebalance | The upgrade waits for a stable group | `withholdsPartitionsOfCooperativeMemberAfterInterruptedRebalance` |
| 21581, 21582, 21584: stale target or epoch 0; 21467: no protocol selected | The same. A static member that returns with the new protocol first leaves the classic group | `replacesStaticMemberDuringFirstRebalance` |
| 21647, 21684: partitions with two owners or none; 21649: partitions that do not exist | Assignments are corrected before the conversion, and the epoch is raised | three tests of `ProtocolUpgradeTest` |
| 21719: SyncGroup fails after an upgrade | Any protocol of the member is accepted | `acceptsSyncWithProtocolThatClassicGroupSelected` |
| 21409: no rebalance for a regular expression without matches | We resolve expressions, and always raise the epoch | `reassignsPartitionsOfMemberThatSwitchesToRegexWithoutMatches` |
| 21566: tied assignor votes raise the epoch on every heartbeat | A temporary vote breaks the tie. Five of seven combinations were affected | `keepsGroupEpochWhileAssignorVotesAreTied` |
| 21303: wrong session timeout of classic members after a load | Timers are restarted | `keepsSessionTimeoutOfClassicMemberInConsumerGroupAfterFailover` |
| 21648: stale assignments in DescribeGroups | Cleared | `describesNoAssignmentDuringRebalance` |
| #23542: a static member is fenced by its own instance ID | Joins as its existing member | `acceptsRepeatedJoinOfStaticMemberButNoOtherInstanceId` |
| re2j 1.9: oversized and non-terminating expressions | Adopted, with lower limits of our own | `refusesCostlyRegex` |
| 21646: a stale JoinGroup drops an empty group from memory | The temporary machine is discarded | `keepsOffsetsWhenStaleClassicMemberJoinsEmptyConsumerGroup` |
| 20938: a replaced JoinGroup is never answered | Guarded in 0.1.0 | `answersJoinThatRetryReplaces` |
| 21468: SyncGroup returns COORDINATOR_LOAD_IN_PROGRESS | Guarded in 0.1.0 | |
| 21458, 21431: a KIP-848 group with only classic members is not reassigned | Not guarded: downgrades are always allowed here, so such a group becomes classic. A departed static member delays that by its session timeout | |
| 21102, 21117: replay after partial compaction | Not affected: we replay live records in a fixed order | |
| 21176: a downgraded group stays in the index by topic | The index ends with the group's machine | |
| 21450: iteration at a snapshot | Not affected: we take no snapshots | |
| 21362, 21524: `group.max.size` | Not affected: we refuse a member before Kafka sees it | |
| 20909: a changed rack ID | Not affected: no assignor reads racks | |
| 21583: oversized commits | Not affected: a write has no size limit | |
| 21196, 21510, 21160, 20292: executor, loader, request header, offloading | Not used | |
| #24058 (null subscription), #23936 (negative partitions), #24067 (expiry metric), #24153 (quadratic load) | Not reachable, not used, or avoided by our replay order | |
| 21214, 21318, 21366: new assignor and filters | Features | |
| Streams and share groups, logging, Javadoc, refactoring | Not served, or no change in behavior | |

Waiting for a stable group was simpler than converting in every state, as Kafka now does. It costs the new member one rebalance.
A run with librdkafka 2.14.1 showed that Kafka never migrates its `cooperative-sticky` groups, because their assignments have user
data. That is a copy of the member's subscription data, so we drop it when the two are equal.
On 0.1.0, 50 of the 54 cases of `ProtocolUpgradeTest`, `MembershipTest` and `GroupFuzzTest` fail.

## Departed members

Kafka logs a classic group only when a rebalance ends. Logging it without the member would load a stable group whose partitions
nobody takes. A new flag would need a new format. So the member stays in the record with a session timeout of 0, which 0.1.0 also
expires at once. A downgrade has the same defect: its record is stable and its rebalance exists only in memory. It gets a
departed member too.

## Regular expressions

re2j 1.9 refuses `([a-z]{1,1000}){1,1000}`, but still compiles 242,002 instructions from 250 characters, and its matcher
overflows the stack on `(a?a?...){1,1000}`. Our first limit, 5,000 instructions, passed on a 1 MiB stack and overflowed at
700 KiB in the interpreter, so the limit is 3,000. Kafka's authorizer plugin would apply the ACLs of whichever member triggers
the refresh. We use the topics that all members with the expression may describe.

## Offsets

| Option | Heap for 60 million |
|---|---|
| 0.1.0: Kafka's maps and a record object each | Failed at 6 million in 1 GiB |
| Arrays of `long` and `int` | 720 MB (computed), and a sparse group pays for whole topics |
| A file or the log itself, with an index | Small, but every commit and fetch can wait for a disk, also a full one. Not built |
| Varint blocks of 64 partitions (chosen) | About 420 MB (computed). One broker with 69 million used 568 MiB in all, garbage included |

A limit per broker does not survive a failover, and brokers do not know each other's use. A fixed share per offsets partition
needs no coordination. Members cannot use such shares, since one group of 10,000 exceeds a fiftieth of any heap. They have a limit
per broker with room for one failure, and beyond it a group loses its members instead of the broker its process.

| Groups, members each, topics, partitions | Estimate of `MemberMemory` | Heap released by an unload |
|---|---|---|
| 1, 10,000, 10, 40,000 | 50 MiB | 41 MiB |
| 1, 10,000, 12, 444,000 | 131 MiB | 126 MiB |
| 1, 1,000, 400, 4,000 | 57 MiB | 42 MiB |
| 5,000, 1, 1, 4 | 53 MiB | 46 MiB |
| 300, 1, 1, 1,000 | 61 MiB | 56 MiB |

## Requests that block a thread

`RequestFuzzTest` found that a CreatePartitions request of 300 KB with 9,000 equal names blocked a network thread for 47 s. We first
guessed quadratic time with costly comparisons, and limited pairs of equal keys in frames above 16 KiB. Then 1,000 equal keys
in 8 KB still took 0.7 s. The time is cubic (500 keys 43 ms, 1,000 348 ms, 2,000 2.6 s), because a resize of Kafka's collection
reinserts the cluster of each entry that it removes. It also affects unequal keys with one hash, and unknown topic IDs in a
response. `CollisionScanner` computes that cost before parsing. Keys that are crafted to collide only at another table size, or
only with a second key field, are not detected.

## Authorization

Every response passes `AccessGate`'s editors, so error and overload paths are filtered like the others. The audit found
that a request was authorized only on arrival, although a client can make it wait for minutes; that a denied FindCoordinator created
the offsets topic; and that DeleteTopics by ID showed a name despite a denied Describe. For resumed TLS sessions we verify the chain
again only if it holds an expired certificate, which keeps resumption cheap.
