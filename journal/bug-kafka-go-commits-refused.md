# kafka-go's pooled commits are refused as late (reduced, still open)

- **Found by:** an independent tester, a model (`kafka-go-commits-refused-without-fault`). It is a regression of the [rule for late requests](request-order.md).
- **Symptom:** Six goroutines committed their own partitions through one `Client`. A third of the commits failed with `unexpected EOF`, and the library repeats none.
- **Cause:** Each commit takes any idle connection. It counted as old as that connection, and so conflicted with its own predecessor on another one.
- **Change:** That client has one request in flight on a connection, so a commit now counts from the response to the connection's previous commit. It is recognized by no name, ApiVersions with correlation ID 1
  as the first request, and OffsetCommit version 7. aiokafka and kafka-go's `Conn`, which pipeline, begin alike but send lower versions.

| Build, in alternating runs on two busy cores | Refused of 600 |
|---|---|
| Before | 216, 215 |
| After | 47, 29; and 31 in an earlier run |

**Why the rest stays.** Connection B is idle, a commit succeeds on A, and then one arrives on B. The broker sees the same bytes at the same times if B's commit was sent first, delayed and abandoned.

| Option, not built | Obstacle |
|---|---|
| Accept a commit that only raises the offset | An abandoned commit of 200 would replace a later, acknowledged rewind to 150, and the group would skip records |
| Probe whether the client still has B open | kafka-go keeps the connection when a context without a deadline is cancelled, so that proves nothing |
| Close B as soon as it is stale | The pool does not notice, and the next call fails in the same way |
| Accept it unless a commit has lowered the offset meanwhile | With 100 stored, an abandoned 200 and an acknowledged 150, nothing was lowered, and the group still skips records |
| Count the FindCoordinator that precedes each commit, to learn that none is in flight | It goes to any bootstrap server and names no partition, and with several goroutines one is always open |
| Answer the pooled connections together, after all their commits | The pool is a stack, so a connection at its bottom still idles while others commit |
| Ask for a retry, or have the client drop the connection after a success | By its source, `Transport` repeats no commit, and keeps every connection that got a response |

The added options come from reading `transport.go`; none was built. Any rule that accepts this commit also accepts the late one. On Kafka and 0.4.0 both succeed.

## Delaying the commit

`delay-commits` of `experiments/client-workarounds` holds each such commit for 100 ms, and executes it if its connection is still open. With the real client, a packet filter delayed a commit of 200 until one of 150 was acknowledged.

| One run each | Refused of 600 | Stored after a deadline | Stored after a cancelled context |
|---|---|---|---|
| epochlog | 56 | 150 | 150 |
| With the delay | 0 | 150 | **200** |
| Kafka 4.4 | 0 | **200** | **200** |

The client returns from a cancelled call, but keeps waiting on its connection, so no proof of life distinguishes the abandoned commit. The group would skip 50 records, so the refusal stays.

- **Tests:** `LateRequestScenarioTest.commitOfKafkaGo*`. The one for an idle connection is expected to fail.
