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

The [verdicts](known-limits.md) are in one table.
