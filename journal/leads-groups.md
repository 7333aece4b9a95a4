# Leads and limits of groups and security

A developer (a model) checked these on 0.3.1. "Run" means separate processes and stock clients; "read" means that nothing was run.

## Leads

| Lead | Method | Result |
|---|---|---|
| kafka-python with `auto_offset_reset="none"` skips records after a recreation | Run | It skipped 100 of 300 on 0.3.0. [Fixed](bug-recreated-topic-inherits-commit.md) for group members; with `assign()`, it still skips 100 |
| A migrating group ends without owners under overload and kills | Run | Not shown. In three runs of 24 groups on four busy cores, 2,896 Java members started with a random protocol, and 22 brokers were killed. Every partition had one owner 17 to 88 s after the faults; the longer delays were not traced |
| `CooperativeStickyAssignor` ends a leader after a migration | The same runs | Not shown; half of the groups used it, and no member failed |
| A static member inherits its predecessor's assignor, rack or topic names | Test, read | Fixed earlier: `MembershipTest.dropsAssignorAndRackOfReplacedStaticMember`, `ConsumerHeartbeat.completeSubscription` |
| ListGroups omits a partition without a leader | Test | Fixed earlier: `MembershipTest.refusesListingWhileOffsetsPartitionHasNoCoordinator` |
| librdkafka omits groups after a broker's restart | Run | It listed 20 of 30 without an error on 0.3.0. [Fixed](bug-group-listing-incomplete.md) |
| A long assignment expires other groups' members | Test, read | `SessionClock` counts a pause or long task as 400 ms at most: `CoordinatorDisruptionTest.excludesOwnPauseFromSessionTimeouts` |
| A commit is partly applied beside an unknown partition | Test | [Open](bug-refused-commit-partly-applied.md) |
| A running `consume` that retention overtakes jumps to the end | Run | No longer: it exits with 1 and names the position |
| Billing instances that start together race in `CREATE TABLE` | Read | Unchanged. The process ends before it charges anything, and a restart succeeds |
| Member memory, the removal of empty groups and the assignor's balance | Test | `MemoryLimitTest` and `ColocatedAssignorTest` pass; not run on processes |
| Records and verifiers are readable by other users | Run | No longer: under umask 022, only configuration, logs and CA certificates are |
| Metadata 0 for denied topics lists all allowed ones; a denied description of all users closes the connection | Test | Fixed earlier: `DenialResponseTest` |
| PLAIN keeps an old password | Test | Fixed earlier: `SaslTest.onlyReplacingACredentialRemovesThoseOfOtherMechanisms` |
| Decoy salts follow from the cluster ID | Test | [Narrowed](bug-replaced-passwords.md) |
| Deleting `admin.password` renews a local cluster's credentials | Run | It does: the next start replaces the authority and succeeds. Clients need the new files |
| Netty's warning about unsent TLS output has no rate limit | Not checked again | [Fixed earlier](bug-replaced-passwords.md) |
| Equal keys stall other denied requests | Test | Fixed earlier for all keyed collections: `KeyedCollectionTest` |
| Incomplete TLS records after the handshake hold their read buffers | Not checked again | [Fixed earlier](bug-fragmented-tls-record.md), with `TlsInputMeterTest` |
| Operator requests and regular expressions across users | Test | `AuthorizationTest.authorizesOperatorRequests` and `RegexSubscriptionTest` pass |
| Certificate expiry with resumption, a node posing as another, member IDs across users, a secure upgrade from 0.1.0 | Not run | `SecurePortsTest` has cases for the first two |
| 20 consumers of 8 MB records starve beside 200 of 1 MB records, on 800 Mbit/s | Run | Open. The buffer limit closes no connection now, but they got 15 records in 50 s, and 16 consumers got none. With a higher limit it was 37 and 26. `FetchFairnessTest` has the expected failure |

## Limits

| ID | Verdict | Evidence |
|---|---|---|
| W8, X16: default consumers move on silently | Allowed by the brief | The broker reports the divergence or the range error, and the application's `auto.offset.reset` decides. The brief's promise needs an epoch, which KafkaJS lacks. In a run, librdkafka got UNKNOWN_LEADER_EPOCH for a committed epoch of 99 |
| W9, X29: commits and fetches of offsets across a recreation | No fix is possible for the remainder | Fixed for members (`RecreatedTopicTest`) and for stale coordinators (`CoordinatorFencingTest`). A consumer without membership or epochs [equals an operator's reset](bug-recreated-topic-inherits-commit.md) |
| W12: an unknown topic has no partitions without a controller | Allowed by the brief | In a run it had the retriable LEADER_NOT_AVAILABLE, and a known topic was complete |
| C1, X18: Java's `seek` with too high an epoch waits | Open for KIP-848 | In a run, 4.4.0 and 3.9.1 got `LogTruncationException` with `assign` and in classic groups. 4.4.0 with `group.protocol=consumer` got nothing in 10 s (`ForeignEpochSeekTest`). No fix was attempted, since the client keeps the epoch and the result to itself |
| C15: a group above the member memory loses its members | The operator's choice | `group.members.max.bytes` sets the limit. Offsets stay, also when a replay throws (`MemoryLimitTest`) |
| S1, X30: a member that stops during a failover stalls its partitions | No fix is possible for one timeout | It [equals a member that still waits](bug-leave-lost-in-failover.md) for the old coordinator. Further failovers are fixed for KIP-848 and open for classic groups |
| S13: 69 million offsets take 6.3 s to load | Allowed by the brief | Its 5 s bound concerns a partition's reads and writes. That count is 1,700 groups on all 40,000 partitions, on 3 of 90 brokers. Not run again |
| S16: an unreadable offsets log moves after 5 s; a departed static member delays a reassignment | Allowed by the brief | Both delays are bounded and lose nothing, and the second is what `group.instance.id` requests. Read |
| A1: colliding keys | Fixed | `KeyedCollectionTest`, `RequestLimitTest.answersRequestsWhoseNamesHaveEqualHashCodes` |
| A2, X38: peers are trusted | Allowed by the brief | It has no malicious nodes. An open peer port needs `allow.unauthenticated=true`. See also A4 and A5. Read |
| A3: small frames are not weighed | Fixed | `RequestLimitTest.weighsEntriesOfSmallFrames` |
| A4: no quotas | Allowed by the brief | It requires none. Read |
| A5: revocation gaps | Allowed by the brief | It requires no revocation. ACL changes and user deletions reach open connections (`AuthorizationFaultTest`, `SaslTest`) |
| A6: metrics and group descriptions show names | The operator's choice | They need `metrics.max.series`, or Describe on the group. Read |
| A7: a damaged handshake turns checksums off | Fixed | [`HandshakeTest`](bug-handshake-downgrade.md) |
| X17: a position without an epoch is not validated | Allowed by the brief | Its promise is for a fetch "with an offset and an epoch" |
| X28: groups deliver at least once, and a timed-out commit may apply | Allowed by the brief | It promises only that consumers resume from saved offsets. The billing example charges once by storing its positions with its charges |
