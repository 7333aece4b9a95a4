# ListGroups succeeded with groups missing

- **Found:** An independent tester (a model), during a rolling restart.
- **Cause:** Each broker listed the partitions that it led, so none reported a partition without a leader or between two.
- **Fix:** A partition without a live leader gives COORDINATOR_NOT_AVAILABLE. The previous leader lists a moved partition's groups for 2 s more; an error would not help, since clients repeat only the failed broker's request.
- **Repeated groups:** KafkaJS and librdkafka reported a moved group twice. Clients that do not merge listings now get an error in those 2 s.
- **After a restart:** librdkafka asks only the brokers that it knows, and silently missed a restarted broker's groups until its next Metadata request. A broker now remembers whom it gave a list without that broker, adds an error to their listing, and closes the connection, which makes the client ask again (`OmittedBrokers`).
- **Regression:** another tester found that librdkafka's deprecated `list_groups` hides these two errors and drops that broker's groups. It sends version 0, which now gets neither, so it keeps both faults (`GroupHandlerTest`).
- **Open for kafka-python:** it has the same cache, but its admin client does not survive a disconnect, and an error alone would persist for 5 minutes (`GroupHandlerTest`).
- **Open:** the protocol has no snapshot across brokers, so answers that are more than 2 s apart can still miss a move (`KnownGroupIssuesTest`). A broker cannot tell a late retry from a new listing. After the fix, the tester's script saw 1 incomplete listing in 4,522, against 3 to 21 before; that one was not traced.
- **Test:** `MembershipTest.refusesListingWhileOffsetsPartitionHasNoCoordinator`, `CoordinatorDisruptionTest.listsGroupsOfMovedPartitionBriefly` and `refusesListingOfMovedPartitionToClientThatWouldRepeatItsGroups`, `GroupHandlerTest`.
- **Cost:** No listing while an offsets partition is offline. Another librdkafka process with the same address and `client.id` can get the error in place of the one that lacks the broker.

## One complete listing

From 0.4.0, up to nine brokers each gather all offsets partitions (`ClusterListing`, `GroupListingTest`), so one of their answers is enough.

| Option | Result |
|---|---|
| Every broker gathers | A client of 1,000 brokers would receive each group 1,000 times |
| Exactly one broker gathers, for all clients | The choice of that broker can change during a listing, like a coordinator |
| Gather for every client that was taken to merge listings | Wrong, by their sources. kafka-python's rewritten admin client concatenates the listings, and exporters that use sarama describe each group at the broker that listed it |

Only Java and kafka-python below version 3 get it.

## Clients that concatenate listings

A listing misses a partition only if the broker that led it at the start answers after losing it, or is not asked. That broker therefore refuses (`CoordinatorMoves`).

| Option | Result |
|---|---|
| Keep listing the moved groups | Reports them twice |
| A fixed broker lists each partition | No listing while that broker is down |
| Refuse every listing for a client's timeout after a move | A lag exporter gets nothing for minutes after each restart |
| Refuse once per address and `client.id` | Another process with that key can take the refusal |
| Refuse each connection's first listing, and those of the next 2 s, for 2 minutes | Chosen. A client that reconnects for each listing is refused throughout |

By their sources, sarama ignores the error code, and `rd_kafka_list_groups` overwrites it with that of each later response. sarama therefore gets a gathered
listing or waits, and version 0 of librdkafka gets its errors 2 s late, in place of none.

**Open:** a cached broker list that lacks the coordinator, a listing of over 2 minutes, and overlapping listings on one connection. Longer refusals would
prevent them, so they are no limit of the protocol. A cached list can be 10 minutes old.

## Ask the coordinator

A listing in effect begins when the client fetches its list of brokers, so a cached list and a late request are one fault: the client did not
ask a partition's coordinator after a move. The coordinator knows that. For 12 minutes after a move, the other brokers ask it (`RecentListings`),
and complete or fail the listing. This replaced `OmittedBrokers`, `UnloadedGroups`, the rule for a leadership that ends before its load, and the
delayed errors of version 0. A client that asks all brokers at once is no longer refused after a move.

These options were compared by reading the clients' sources, without measurements:

| Option | Result |
|---|---|
| Remember which list each client was given | The client can refresh at another broker, and a rolling restart erases the record |
| The longest-running broker lists everything | A rolling restart replaces it, and exporters describe a group at the broker that listed it |
| The first broker that is asked claims the partition for that client | A slow listing, or one with several source addresses, repeats groups |
| Refuse every client until the coordinator was asked | kafka-python 3 and aiokafka ask in sequence and stop at an error, so they would never list. Clients that may do so keep the single refusal |
| Refuse while the coordinator is unreachable, also before finalization | No listing during a rolling upgrade |

The cases above that were open are closed, except for the rows in `docs/using/guarantees.md`. sarama's current source does report a listing's error.
