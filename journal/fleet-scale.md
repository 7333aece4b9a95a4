# What broke at 90 and 1,000 brokers

All runs were single runs on shared virtual machines; [scale-0.1.0.md](scale-0.1.0.md) has the conditions and figures of 0.1.0, and
`docs/reference/scale.md` those of the [last section](#twelve-and-thirty-brokers-after-010).

## The image as objects

A partition took over 300 bytes as objects (calculated), so 444,000 filled a third of a broker's heap. Interning would
have left about 150. We hold each partition as varints in a two-level persistent array, about 50 bytes, and decode on
access; the data path never reads the image's partitions. A snapshot's records are a view, so they never exist all at
once. With the per-broker index updated once per entry instead of once per record, a controller's restore fell from 6.2 s
to 1.8 s. Topic creation barely gained (9.3 s to 8.8 s on a loaded machine, with a flat profile). We expected compression
to shrink the brokers' snapshot to 12 bytes a partition; random followers leave it at 16.

## Two-core machines

Three brokers at the full rate used 0.70 cores each, the tunnel 0.95 and the hypervisor 0.3; p99 was 1.6 s. We moved to
4-core machines and pinned the broker to two. The same load then cost 63 µs a message instead of 42, because an
unsaturated broker batches less: CPU per message compares only at equal rates and equal saturation.

## Consumers that fell behind retention

Two runs, at 750,000 and 1.5 million messages/s, had 2,364 and 1,576 gaps and missing ranges. With 3 brokers the hottest
partition carries 82 messages/s; with 90 it carries 2,500, because the key count does not grow with the cluster. No smaller
run had exercised that. The workload is the main job's, scaled; only its retention is an addition.

- **Wrong guess: the MTU.** We expected a segment of 60,000 bytes to deadlock with a 64 KiB window and wait for the 200 ms
  probe timer, which would have matched "1 MiB every few seconds". A plain TCP test between two machines moved 11 to 34 MiB/s
  at every segment size, also with random sizes and late readers.
- **Light consumers now report what they wait for.** Latency is recorded on delivery, so a consumer that received nothing
  was invisible. Six brokers with one topic then reproduced the lag in a minute: Fetches of 1 MiB took 1 to 2 s, while
  the brokers read at most 5 segment ranges a second from disk.
- **Half right: the client machines.** On 8-core clients the tunnel's thread was at 100% and dropped 750 packets a second.
  Six 3-core clients ended the drops and cut the stalls from 15 s to 4 s, but the hot partition still fell behind.
- **First cause: the receive window.** A fixed 64 KiB passes 120 KB per round trip. Two simultaneous runs at 60 ms, one
  partition each: 98 violations with the default, none with `receive.buffer.bytes=-1`. No broker can change that.
- **Second cause: one `max.partition.fetch.bytes` per Fetch.** With the window fixed, 90 brokers still had 35 violations.
  Fetches of the lagging partitions took 0.4 to 1.3 s on the saturated network, and 1 MiB lasts 0.4 s. We should have seen that from the same
  arithmetic and raised both settings; six brokers passed because their round trips were 17 ms, not 60.

## Metadata responses

The first fleet run collapsed at 1.1 million messages/s. Each ISR change made the next request encode 40,000 partitions
again, and each queued response kept its own 1.7 MB alive. Now only changed partitions are encoded, in shared blocks of 32, and
a waiting request holds nothing.

The first rate limit was a queue at 100 MB/s. With 30,000 consumers starting, the fleet's rate was exactly 13 bootstrap servers times
that: 40 s for 51 GB, beyond the clients' 30 s timeout, and closed connections still used up the rate. The changes went in
together and were not measured apart:

- The smallest request goes first, and among equals the newest. Closed connections cost nothing.
- Beyond 10 s of backlog the response lists only the brokers, with a retriable error. A bootstrapping client then asks any of 90.
- The rate is 200 MB/s. At that fixed rate, CPU-starved clients filled the buffers and over 2,500 connections were closed, so it falls
  to 10 MB/s while a third of the buffer memory is in use. In the fleet run no connection was closed for memory.

**The storms did not shrink:** 46 GB after a rack loss, where it was 34 GB. Their size is clients times refreshes times 42 bytes per
subscribed partition, and the protocol has no partial response. We considered two ways and built neither. Omitting replicas
and ISR would leave 18 bytes, but gives clients false data. Holding a response until a pending election commits would save the
stale first refresh, about half, but only the 16 peers of a dead broker know of it early. Leadership that returns in many
rounds makes every producer refresh in each.

## Stalls after a rack loss

One run had consumers stalled for 181 s, and its logs are lost, so **that cause is not proven**. We found no state in
which a consumer stays stuck: 11 kills and restarts on six starved brokers stalled 66 s, and then delivered everything. We found four ways to long stalls:

- Saturated client machines. In the last run, the longest stalls were on the five slowest of 24 machines, with 1,000 TCP
  retransmission timeouts a second. Not fixed.
- Light clients decoded Metadata with Kafka's codec behind a cache of identical responses. Each broker names itself as
  controller, so with 90 brokers the cache rarely hit. They now read only leaders and epochs.
- The queue above, and a light client that stopped on Netty's `NotYetConnectedException`.
- A coordinator had 18,500 connections, and a limit of 20,000 open files allows 19,000. Two large groups on one broker would be refused
  until leadership returns. We did not observe that.

Ninety brokers on 18 machines of 3 cores are no model of the fleet: compilation starved the state threads, and false
failures cascaded.

## The idle broker

Its cost is wake-ups, at about 170 µs each on these machines. 20 brokers on 4 shared cores, 45 s after the start:

| | State thread | Wake-ups per second |
|---|---|---|
| Timers and heartbeats aligned within each broker | 1.92% | 111 |
| Aligned to the wall clock, so that all peers' heartbeats arrive together | 1.05% | 39 |

The earlier 3% was a whole process, and included the compiler, which takes 1.4 to 2% at that age.
After 200 s on quiet cores the whole process takes 0.96%. We left the heartbeat interval
alone: a longer one uses up the margin of the 1 s stall timeout.

## `bench` on 447,500 partitions

The admin client copies a call's partitions into `Set.copyOf`, which probes linearly, and the partitions of numbered
topics have adjacent hash codes. That copy takes 0.1 s with 12 topics and over 20 s with 120, on every retry. `bench` now
lists offsets one topic at a time, and only shard 0 lists all of them at the start. It was not run at that size again.

## The load generator

A light producer scanned all its pending partitions after each response, which took 6 of 8 cores once a broker was slow.
Its backlog is now indexed by leader; 60 shards then drove the full rate with 156 cores.

## A cold start that never ended

After a restart of 1,008 brokers, 1.46 million replicas each resent a position report every 250 ms. Each new active
controller decoded them on arrival, stalled for 2 to 3.5 s and was deposed: 70 terms in three minutes, with 484,543
partitions offline throughout. An acknowledgement for each Propose message would be the complete flow control, but changes
the protocol. Instead messages stay encoded until a write batch takes them, and a backlog drops resends. The same cluster
then recovered in 90 s with one more election. The brokers still send those 180 MB/s (calculated).

## Connections

The coordinator of a group of 10,000 refused members at the default of 10,000 connections, and the group never settled.
The default is now 50,000, capped below the descriptor limit.

## The fleet on one machine

Single runs of `bench/fleet/run-local` on 32 cores; each row adds to the one before.

| Change | Topics writable | Consumers assigned | Observation |
|---|---|---|---|
| None | 25.4 s | 184 of a shard's 2,001 when the load began | 5 controller elections, 23 false broker failures, connections closed for memory on every broker |
| JVM options reach the nodes; light clients compare Metadata bytes before decoding and pool large buffers; the broker counts unserialized responses as congestion | 8.0 s | 92% after 28 s | 450,000 segments dropped under TCP memory pressure; one shard ran out of direct memory |
| At most 64 MB of Metadata in flight per event loop | 9.4 s | not within 44 s | No error, but three bootstrap servers at 200 MB/s need 85 s for 51 GB, and their backlog no longer reached the size that redirects clients |
| 30 bootstrap servers, `fetch.max.wait.ms=3000`, 15 instead of 50 msg/s per broker | | **19 s** | p99 of 23 to 48 ms, with the machine 60% busy |

- **The script's JVM options had never applied.** It set `EPOCHLOG_JVM_OPTIONS`, which `cluster start` does not pass on, so 90 brokers
  each ran the optimizing compiler and four network threads.
- With the default `fetch.max.wait.ms`, the idle consumers took two thirds of the machine, and 4,500 msg/s saturated it.
- **A fault that hit the wrong connections.** Resetting by local port also reset client connections with the same ephemeral port, on one
  side only, and their Fetches waited 30 s. The rule now matches both ports.
- The run with all six faults (`87ba0e3`) is in `docs/reference/scale.md`. The three-broker script for rapid leader changes is replaced by its
  `flaky-network`; that one had moved leadership four times in 1.6 s, with 3,225 elections, 1,535 truncations, a stall of 3.2 s and 105,147 verified records.
- The runs on separate machines all preceded the discovery that a broker accepted one connection per iteration
  ([failover-speed.md](failover-speed.md)). How much of their stalls that caused is unknown.

## Not solved

- No verified run above 135,000 messages/s. We spent the budget on one run at the full rate; next, raise
  `max.partition.fetch.bytes`, and choose the rate at which the round trip stays below 20 ms.
- The run with failures lost its verification: the machines were released 10 s after most shards' last acknowledgement, and the slowest had
  not finished.
- A coordinator of 10,000 members shares two cores with a full share of partitions. For two minutes, commits took 3 to 12 s.
- After the power loss, a controller was active only 10 s after the restart; the other two logged that they were no longer active before that. We did not find out why.
- Broker IDs 175, 1175, 2175 and so on made kafka-clients' broker collection quadratic. Prefer consecutive IDs.

## Twelve and thirty brokers after 0.1.0

On twelve brokers, `fleet-floor` had a p99 of 92, 62 and 66 ms at 8,000 messages/s per broker, 108, 371 and 76 at 10,000, and 219 at 12,000.
On thirty it had 89 at 4,000, 162 at 5,000, and 160 and 182 at 6,000; 345 before the six worst machines were removed.

### The delay followed only the CPU

With spare CPU time, a broker kept its batching delay at 0 while its tunnel was 90% busy. We forced a minimum delay, changing it every 10 s, on
twelve brokers at 10,000. Two cycles:

| Minimum delay, ms | 0 | 16 | 30 | 45 |
|---|---|---|---|---|
| Fetch responses per second, one broker | 21,000 | 20,000 | 16,400 | 10,600 |
| p99, ms | 758, 137 | 173, 131 | 115, 155 | 228, 107 |

The packet count is clear, and the latency is mostly noise. The median queueing delay was 8 to 19 ms, so the delay now settles at four times that, from
5 ms on. That rule was never compared with its absence in alternating runs, nor run with stock clients on one machine, whose own delays could trigger it.
A connection's minimum round trip never rises, so a longer route looks like a queue until clients reconnect.

### ISR churn at the full rate

Leaders logged 15,770 removals as `LAGGING` and 348 as `DISCONNECTED`. On the one that we inspected, lags were mostly 1.0 to 1.8 s, the followers had been
heard within 0.3 s, and its own interface dropped packets. A leader on a congested network now gives followers the time that it gives when its own disk is slow.
**That fix has a simulator test, but has not run at the full rate.**

The stalls of 10 to 23 s were Fetch requests in flight, mostly to three brokers whose `replicate` stage took 170 to 470 ms, against 50 on the best. We infer
responses of megabytes for hot partitions on a lossy path. Not fixed.

### A controller's replay

After a rack failure and a rolling restart of twelve brokers, restarted controllers stalled 3.5 and 4.3 s on 1,224 entries, and one was active after 7.1 s.
Snapshots came only after 4,096 entries or 128 MiB. With a snapshot after each burst, the same sequence on thirty brokers took 2.6 s, on a machine with twice the cores.

### Twelve brokers

These runs had a growing client heap (below), and all 4,500 producers on 13 or 14 machines. All were verified, and none was repeated.

| Rate | Result |
|---|---|
| 10,000 | One machine lost over a core to its hypervisor, and was rightly marked slow several times. p99 0.8 to 1.4 s. Stalls: kill 3.0 s, freeze 3.1, controller 4.1, resets of nine brokers 13.3 |
| 6,667 | Rack 7.5 s; rolling restart 3.6, 2.8 and 2.3 s; backlog acknowledged 23.6 s after a power loss |
| 8,000, one group of 10,000, fixed heap | Each successive coordinator reached 16,500 connections, and refused clients stalled up to 47 s. Commits had a p99 of 160 to 175 ms, and 1 to 3 s for six seconds after the move |

0.1.0 allowed 19,000 connections under that limit on open files; the idle segment files now reserve 2,500. They should yield to connections.

### 1,008 brokers

`--broker-jvm-options='-XX:ActiveProcessorCount=1 -XX:TieredStopAtLevel=1 -XX:-AlwaysPreTouch -XX:-UseTransparentHugePages -Xms128m -Xmn32m'`, without
watchdogs, with a cache of 32 MiB, and 36 brokers per machine where 0.1.0 had 24. There were 226 false failures before the first topic, and over 2,700 two minutes
into the load; 461 brokers were then live. Four sampled brokers spent 54% of their CPU time applying deltas, 19% rewriting their copy of the metadata, and 15% collecting
garbage, with state-thread stalls of 0.7 to 2.5 s. Untried remedies: apply deltas in slices between heartbeats, lengthen the revival delay of a broker that fails
repeatedly, and keep the grace period while many brokers have failed recently. The load was invalid too: one shard missed the start, and five light shards lack open files.

### Faults of the test

- A client heap that grew from 3 to 8 GB gave `fleet-slice` a p99 of 117 to 141 ms and a send delay of 46 ms; a fixed one, 52 and 6. We had blamed the network.
- 45 stock producers saturate four cores. Their stalls of 1 to 2 s are in the runs at 6,000 and 16,667.
- F2 selected a broker's peers by their connections, but brokers now also connect to those that share no partition. It hit 21 of 30 brokers, and stalled 12 s.
- TCP's counters include the tunnel's own segments, and gave 19 packets per message.
- A fault at the start of its period put the records in flight into the previous one.
