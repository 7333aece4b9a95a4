# The late requests that no broker can refuse

**Problem.** Several rows of the known issues remained after the [rule for late requests](request-order.md) and its [administrative part](late-administrative-requests.md). Each was examined for a fix that refuses no healthy client.
[One was narrowed](bug-second-late-offset-commit.md). For the others, the table gives a healthy run in which the brokers receive the same bytes on the same connections at the same times. A broker must treat both runs alike. These are arguments; nothing was built for them.

| Late request | Healthy run with the same input | Result of refusing both |
|---|---|---|
| A batch of KafkaJS or aiokafka after an abort | The batch was never sent before the abort, and is the next transaction's first. The client keeps its connection, epoch and sequence | [Built and undone](bug-refusal-after-abort-loses-kafkajs-records.md): KafkaJS's retry loses and duplicates records |
| A batch after a commit that ignored its failure | The same, after a commit | A retry for every transaction of protocol version 1 |
| DeleteRecords to the high watermark | The client sent it just now, on an idle connection | [Built and undone](late-administrative-requests.md): these clients do not repeat it, so no purge of a topic in use succeeded |
| A setting of kafka-python, sarama or an unnamed client | The client chose its older connection for a new call | Built and undone: 7 of 20 new clients failed, without an exception |
| EndTxn version 1 at a new coordinator | KafkaJS ends the open transaction over a connection from before the move | [Built and undone](bug-kafkajs-end-after-coordinator-move.md): it can neither commit nor abort |
| Any request behind a multiplexing proxy | One client sends both requests in that order, as when it rewinds its offset | No client could undo its own change |
| A first request that is delayed with its handshake, under SYN cookies | A new connection. The kernel keeps no state before the last packet. With `network.transport=nio`, Java has no access to that state | Every first request of a client without ApiVersions fails |

| Other evidence | Why it fails |
|---|---|
| Record timestamps | Applications set them, and clocks differ |
| TCP timestamps | A retransmission carries its own time |
| Correlation IDs | They order one client's requests only if its connections share a counter and can be attributed to it. Two processes on one host have the same address and client ID |
| A new producer epoch at each abort | Protocol version 1 cannot tell the client, which would be fenced |

**The controllers stall between a change's check and its commit.** Some log entry makes a change effective. Once the active controller has sent that entry, it can have reached a majority, so a later leader must keep it.
Its commit can be delayed for any time, and no replica knows when it committed. A confirming entry would only become that last entry. So a timeout means that the result is unknown, as in Kafka.
Undoing a change that committed late would break one whose success was reported just in time, since the two leave the same log.

**A partly failing OffsetCommit** has [two failed attempts and its argument](bug-refused-commit-partly-applied.md). A third option, to store the valid offsets and report an error for all, would make each true result false.

Each row has a test that is expected to fail, in `LateRequestScenarioTest`, `DelayedAdminRequestTest` or `KnownGroupIssuesTest`. The delayed handshake has none, since the simulator has no kernel.
