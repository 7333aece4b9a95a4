# Kafka's applications, and the comparison with Kafka

## Applications

All 4.4.0 artifacts were available. No application needed a change in the broker.

| Application | Result, with each of three brokers killed and restarted under load |
|---|---|
| Streams, `exactly_once_v2` | Exact totals, also after SIGKILL of the application and a restore from the changelog |
| Connect | Exact lines, also after a restart of the worker |
| MirrorMaker 2 | Exact records with the defaults; exact records and offsets with the guide's file |
| Flink 2.0.0, connector 4.0.0 (client 3.9.0), once | 20,000 of 20,000 records under `read_committed`, 20,103 uncommitted; two injected task failures |
| spring-kafka 3.3.7 (client 3.8.1), once | 20,000 of 20,000, 20,009 uncommitted; two injected listener exceptions |

Wrong guess: that `enable.idempotence=true` in a worker's file reaches Connect's internal producers. All three stores overwrite it
with false. The topics get `require.idempotence=false` through `*.storage.*` instead. Exempting compacted topics in the broker was
rejected: a repeated record can replace a later value of its key there.

## Differential test

Kafka 4.4.0 never answers three malformed requests, so they have no case: AlterConfigs with two equal resources, Produce with null
records, and AddPartitionsToTxn 5 without a transaction. Finding that out cost one run of eight minutes.

Fixed: authorized operations; synonyms of settings; a setting with two values, of which the last won; the errors for a null value, an
invalid topic name and an unknown endpoint type; the name of an unknown topic ID.

### `__consumer_offsets`

| Option | Outcome |
|---|---|
| Translate each batch to Kafka's records in Fetch | One log record holds any number of offsets, so the translated records would need log offsets that do not exist. Not built |
| Refuse | Chosen. The Java consumer names the topic only for `TOPIC_AUTHORIZATION_FAILED`; the broker logs the real reason |

### Fetch at a follower

`@platformatic/kafka` 1.35.0 retries a refused Fetch three times at the same broker, without an epoch, and then ends its stream.

| Option | Outcome |
|---|---|
| Serve committed records from followers | A follower that has not heard of a forced election would serve removed records. Not built |
| Always answer without records | A client that never refreshes its metadata would stall silently |
| Alternate the error and an empty result | Chosen. With 3 partitions and 6 moves of every leader, it received 400 of 400 records |

With 4 partitions, 0.1.0 ended the stream after 117 records ("fetch failed 4 times"), and this version after 201, for another reason:
the client skips tagged fields wrongly, so it misparses every partition that follows a KIP-951 leader hint. Kafka's protocol has the same hint;
that run was not repeated on Kafka. Omitting the hint for that client was not tried.

## librdkafka's test suite

Quick mode, one process for each of the 118 test numbers that need a cluster; automatic creation, `require.idempotence=false`,
`num.partitions=4`, no authentication. The runner aborts in its own `free` at exit when `TESTS` is set, so the results are from its log.

98 tests passed, 10 skipped themselves, and 8 failed. 13 of the passes are share-consumer tests that end within 0.1 s in this mode and
show nothing. Kafka's 98 of 119 is from another run, whose options may differ.

| Failure | Cause |
|---|---|
| 0011 | Ours, [since changed](bug-keyless-record-not-named.md): a batch with a null key on a compacted topic failed without an error for each record |
| 0081, 0109, 0115, 0119 | They create ACLs, which need authentication. The later subtests of 0081 did not run |
| 0184 | Share groups |
| 0194, 0196 | Quotas; the run had neither those nor `kafka-configs.sh` |

## Source connectors without topics

With only the shipped worker file, a source connector reported RUNNING and wrote nothing, because its topic did not exist.

| Option | Verdict |
|---|---|
| A worker setting | None exists: `topic.creation.*` is read only from each connector |
| Kafka's default, automatic creation for every client | Rejected: a mistyped name in a billing producer would succeed |
| Creation for Connect's default `client.id` of source producers, while the setting is unset | Chosen. It needs the Create ACL, so the client ID grants nothing |

## MirrorMaker towards Kafka

Excluding `require.idempotence` made the copy work, but the copies got Kafka's 7 days of retention in place of our unlimited default. `use.defaults.from=source`
needs the flow's prefix, and then also sent `message.downconversion.enable`, which Kafka 4 refuses. The file therefore names the settings to copy, and excludes all others.

## Deployment scripts

On 7c51a7c2, 10 of the 14 scripts pass. The one for inodes can no longer exhaust them, and ends in its set-up. Three fail: a P-521 client under a P-256 authority and
TLS key updates (both limits of BoringSSL; see security.md), and a file system with 16 KiB blocks, which is refused with its cause.
The third was later [fixed](deployment-and-audit.md#large-blocks), and the other two have a setting.

## Debezium and librdkafka, once each

With `connect.properties` alone, Debezium 3.7.1 copied 3,000 of 3,000 PostgreSQL rows while two brokers were killed in turn. A confluent-kafka pipeline with
transactions summed 20,000 records exactly while it and each of the three brokers were killed.
