# Requests that span shards

A connection belongs to one thread, and its partitions to any. Every rule of the Kafka layer was written for one thread.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Group, transaction and administrative requests on another shard | The connection moves to shard 0 before the request is decoded | A proxy on shard 0. Its checks against late requests wait 0.5 or 2 s for a disconnect, which a stalled shard would not report in time |
| What moves | A new `Session` copies `ClientState`, and the old one is closed | Moving the object. Timers and callbacks of its old shard would race with the new one |
| Fetch | One `FetchPart` per shard, the same class for the connection's own shard | A remote kind of cursor, which would repeat the checks of positions |
| Size of a Fetch response | Equal shares, requested at once; a part that does not fit loses its records | Passing the remainder from shard to shard: exact, but one round trip for each |
| `RetryOrder` | On the connection's shard, and it moves with the connection | On the owner. A partition without a replica has no owner, and its refusal still counts |
| Connection IDs | One atomic counter | The shard index in the ID, which gains nothing |
| A full mailbox | Accepts every task, and pauses the connections that add new work | A ring with reserved space for replies. Replies are already bounded by the requests in flight |
| The mailbox's queue | One array per loop phase, through Netty's task queue (JCTools) | A queue per pair of shards that each poll drains. It needs its own wake-up, and a counterpart in the simulator |

## What went wrong

- **io_uring.** `ConnectionMoveTest` lost the close of a moved channel, with and without TLS. epoll and NIO passed. The likely cause is that the
  channel closes through the ring that it has left; that was not confirmed. Several shards refuse io_uring.
- **Ten seconds on shard 0 after every forced move.** A Java consumer sends FindCoordinator over any connection, so a coordinator's failure would
  have kept all its consumers there. Such requests now hold a connection for 1 s.
- **One log directory per shard** was the only difference that `DifferentialTest` found with three shards. It would also have failed a rollback
  plan whose replica returns to another shard. There is now one per disk.
- **Seeds with shards mostly used shard 0.** Of 441, only 162 forwarded a batch, because a broker's first leader is placed there. Seeds now begin
  on random shards. Their Fetch requests name one partition, so `ShardedFetchFuzzTest` covers responses from several shards.

## Cost

A shared machine with a load average of 45 to 90, one core for each broker, tmpfs, light clients, and async-profiler at 1 ms. Its latencies mean
nothing, and every run verified all records.

One shard, before and after `42ad9dc3`, alternately: `dovecote` at 8,000 msg/s per broker, 35 s of warm-up and 15 s measured.

| | Before | After |
|---|---|---|
| State thread, µs per message | 34.2, 35.5, 34.6 | 35.7, 34.5, 34.8 |
| All threads | 53.2, 57.5, 57.1 | 57.4, 55.8, 54.3 |
| The state thread's samples in `kafka-api` itself | 13.7%, 13.0%, 13.4% | 14.4%, 14.2%, 13.6% |

The totals do not differ, but the last row does, by about 0.25 µs. The likely cause is one more dependent cache miss per Fetch:
`FetchPart.prefetchState` had 1.6% in the last run.

Several shards, one run each:

| Workload | Forwarded | Share of the state threads |
|---|---|---|
| `dovecote`, three shards, 12,000 msg/s per broker | Two thirds of the batches. No Fetch, and no move after the warm-up | Routing and copying batches, with local appends, 3.0%; sending mailbox batches 0.9% |
| `throughput`, two shards, 30,000 msg/s per broker | Half of the batches, and every Fetch, since each consumer reads both shards | Copying records for the other shard 1.7% |
