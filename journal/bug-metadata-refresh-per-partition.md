# librdkafka consumers stalled for 30 s after rapid leader changes

Row F11. An independent tester (a model) found it.

**Symptom.** On busy cores, consumers of 2,664 partitions read nothing while a broker sent Metadata at its rate limit.

**Cause.** librdkafka validates each partition in its own request, and forces a Metadata request for each leadership error. It handles the
later validations' responses only after those thousands of responses.

**Fix.** `RefreshLimiter` gives that client one leadership error per connection, topic and 250 ms. The others become `REQUEST_TIMED_OUT`,
which the sources of 2.1.0, 2.3.0 and 2.14.0 retry after 500 ms without a refresh.

**Failed attempt.** Closing a connection with a backlog of Metadata requests ended the throttling, but consumers still stalled for over 20
s.

**Tests.** `MetadataResponseTest.failedValidationsCauseOneRefreshOfLibrdkafkaPerTopicAndInterval`.

**Cost.** A refresh can come 500 ms later.

## Repeats on 0.3.3

The script requires deliveries within 5 s of the last fault. Nine nodes and 24 consumers ran on a busy machine; in the last two rows, on
three to six cores.

| Fault rule | Passed | Failed | No result |
|---|---|---|---|
| Original | 4 | 1 (12.5 s) | |
| Original, with client logs | 3 | 2 (12.1 s, 5.7 s) | 1 |
| Corrected | 3 | 2 (7.2 s, 5.02 s) | 1 |

In the runs without a result, a broker's metrics could not be read within 3 s.

**A defect of the script (12.1 s).** Its firewall rule matched a broker's connection to a controller by the ephemeral port alone. It so
also reset the broker's end of client connections with the same port. Each of the three late consumers lacked only one broker's partitions,
and two logged a reset when they next used that connection. The corrected rule also matches the controller's port;
[F10's repeats](bug-shrinking-broker-list.md#repeats-on-033) compare the two. The run with 12.5 s also had three late consumers, but left no logs.

**Saturated cores (5.7 s, 5.02 s).** Writes waited longer than reads, and event loops stalled for up to 2.8 s. These two were not examined further.

**Open (7.2 s).** When a Metadata response omits a broker, librdkafka fails each pending validation there itself, and forces a Metadata
request for each. `RefreshLimiter` never sees those errors. The late consumer had 601 Metadata requests pending at one broker, and some of its
records waited 55 s, mostly during the faults. The expected failure
`MetadataResponseTest.keepsFailedBrokerForLibrdkafkaConsumerThatFetchesFromAnotherBroker` shows the omission, not the delay.

**Not tried.** Recognizing a consumer by OffsetForLeaderEpoch as well as Fetch would make omissions rarer. It would not cover a new
connection's first request. Listing failed brokers for every connection [has failed](bug-shrinking-broker-list.md).
