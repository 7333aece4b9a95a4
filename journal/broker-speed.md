# Broker speed: what was tried after the baseline

Workload: dovecote at 16,667 msg/s per broker, two cores each, light clients, unless stated. Rows marked *shared* are
single 15 to 20 s runs on a machine that other builds loaded (load average 30 to 270). They show directions only, and
they are why most changes below have **no isolated, repeated gain figure**. `docs/reference/performance.md` has the repeated runs.

## Where the baseline's time went (shared; async-profiler)

| Thread | Share of a core | Main cost |
|---|---|---|
| State, with all sockets | 83 to 100% | socket calls; otherwise flat, nearly all cache misses |
| Segment writers | 37% | about 600 µs per log and checkpoint, mostly system calls |
| C2 compiler | 15 to 32% | still compiling 60 s after the start |
| G1 | 18% | refinement 6, marking 4, pauses 7 |
| WAL | 10% | 300 to 400 µs per commit |

One request with its response costs 29 to 44 µs here, not the 11 to 16 µs of the roofline estimate. `sendto` alone is 15
to 20 µs, half of it waking the client's idle virtual CPU. A hash lookup that misses the cache takes about 1 µs.

## Changes, in order

| Change | Observation (shared, one run each) | Kept |
|---|---|---|
| Checkpoint every 320 instead of 128 MiB, on huge pages and niced threads | segment writers 37% to 18%; RSS 1,041 MiB with a 448 MiB cache | yes, as 272 of 384 MiB |
| Pace a Fetch from the first record's arrival, not from the previous response | by calculation 0.40 instead of 0.56 responses per delivery at the same bound | yes |
| Primitive handle maps, cached last epoch, tail-first batch search, per-log durability listener | not separable from noise | yes |
| Write responses in budgeted turns, and let Fetch requests yield | Produce latency in the broker 52 to 75 ms down to 15 ms; loop delay 8 to 11 ms down to 4 ms | yes |
| No concurrent G1 refinement | its 6 to 7% is gone; pause time stayed at 6% | yes |
| One number acknowledges a replication response | leader's handle lookups (4%) and the follower's second pass over its logs (3%) left the profile | yes |
| Ticks scale with the request rate, 1 to 8 ms | WAL thread 10% to 4% | yes |
| Fixed pacing of 52 instead of 36 ms | 22,600 to 18,400 responses a second; p99 199 to 220 ms | no |
| Stretch pacing while Fetch requests queue | at 8,000 msg/s: network thread 95% to 67%, 178 to 158 µs a message, p99 unchanged at 152 ms | yes |
| Checkpoint after 64 MiB when few logs are active | not measured alone | yes |

## Both sides of the trade-offs (quiet machine, one run each, before the last four changes)

| Variant | p50 / p99, ms | CPU per message, µs |
|---|---|---|
| Baseline | 97 / 206 to 225 | 73.6 |
| State thread carries the sockets, epoll, G1 | 96 / 241 | 74.7 |
| A separate network thread | 45 / 157 | 92.2 |
| io_uring | 92 / 219 | 73.6 |
| Pacing up to 70 ms | 101 / 246 | 73.3 |
| ZGC | 122 / 264 | 74.1, RSS 1,047 MiB |
| One core | 185 / 1,032 | 57.7 |

Each variant is a setting or a JVM option, so both sides remain in the product. The network thread is the default from
two cores: it is the only variant that lowered latency, and it costs a quarter more CPU. [storage-layout.md](storage-layout.md)
has the single indexed log.

## Wrong guesses

- *Less work per message lowers CPU per message.* It did not. A saturated loop spends each saving on more Fetch requests,
  because every consumer always has one waiting. CPU falls only if pacing takes the slack.
- *High latency at a quarter of the rate meant slow disks.* It was amplification. A commit needs five loop iterations on
  three brokers, and writing all responses of one commit made each iteration last 10 ms.
- *The response rate is a good load signal.* Under saturation it is capped by the saturation, so pacing stayed at 25 ms
  while requests queued for 100 ms. The queue delay is now a second signal.
- *A lagging follower is a stalled one.* Under a 12-fold burst, followers withheld credit during checkpoints and left the
  ISR 5,030 times. A follower that still syncs promptly now gets 3 s: 150 shrinks on one broker in a shared rerun. It is not zero.
- The first benchmark runs blamed the broker for what was the clients' JIT compiler starving behind 2,000 threads.
- *Queueing responses is free.* Once writes waited for a turn, 60 consumers that never read had 360 MB of responses on the
  heap before any was counted, and a test broker ran out of memory. A Fetch now waits while 8 MiB are unserialized.
- *Background threads should get as little as possible.* With nice 10, a one-core broker at the full rate had 780 ISR
  shrinks. They now run at nice 4. One run at 8,000 msg/s on one core then had no shrink, but still a p99 of 1.2 s. The C2
  compiler sharing the only core is the suspect; that is not confirmed.

## Second pass: fewer requests and fewer wake-ups

### What the machine charges for

A pointer chase over 512 KiB takes 8 ns a step, and over 2 MiB already 192 ns: the shared L3 cache gives nothing. After a
3 ms sleep the 512 KiB case also takes 198 ns, so a thread that sleeps loses its L2 cache, code included. The 32 virtual CPUs
are hyperthreads on a shared host, and the same broker work takes about 30% longer beside 19 cores of stock clients.
A Fetch costs the network thread 26 µs with stock clients, a fifth of it the interrupt that wakes the client's idle CPU.
So the levers are the number of requests, writes and wake-ups, and hardly the instructions.

### Screening

One long run on a dedicated machine, with variants switched at run time and 10 s measured for each. Stock clients, so
neighbors in the table are comparable and single differences under 3 µs are noise. [Each change alone](#each-change-alone)
has the repeated runs.

| Variant | CPU per message, µs | p50 / p99, ms | Fetch responses a second |
|---|---|---|---|
| `colocated` assignor; clients on the parallel collector | 81 | 66 / 173 to 201 | 6,650 |
| Clients on ZGC | 83 | 45 / 126 to 146 | 9,400 |
| Fixed 36 ms pacing, network thread on a 2 ms tick | 78 | 40 / 85 to 88 | 11,600 |
| 4 ms tick | 76 | 41 / 71 to 79 | 12,000 |
| 4 ms tick, replication at once, WAL every 4 ms | 77 | 37 / 66 to 91 | 9,800 |
| 2 ms tick, replication every 4 ms, WAL every 2 ms | 78 | 34 / 63 to 65 | 9,600 |
| *Next build: rate-controlled pacing, shared acknowledgement writes, direct writes; 3 ms replication and WAL ticks* | 73 | 44 / 80 to 101 | 7,400 |
| Without shared acknowledgement writes | 77 | 46 / 98 to 120 | 7,350 |
| Without direct writes | 74 | 45 / 96 to 99 | 7,150 |
| Without the network tick | 79 | 39 / 76 to 90 | 7,300 |
| Pacing 28 ms, WAL every 1.5 ms | 81 | 35 / 72 to 78 | 12,900 |
| **7 ms replication and WAL ticks** (kept as 8 ms) | 68 | 45 / 77 to 79 | 8,000 |
| Serial collector for the broker (another run) | 74 | 55 / 129 to 187 | 7,100 |
| State thread carries the sockets (another run) | 67 | 51 / 100 to 106 | 8,400 |

No variant reached a p99 of 50 ms with stock clients, not even at 81 µs: their own scheduling adds about 25 ms at p99.
The defaults therefore aim at the lowest CPU time with p99 under 100 ms.

### Each change alone

Light clients, `27898c9`, a dedicated machine, three alternating runs of 15 s after 36 s of warm-up.

| | p50, ms | p99, ms | CPU per message, µs |
|---|---|---|---|
| Defaults | 43, 43, 44 | 72, 70, 70 | 55, 60, 61 |
| `--set consumer.group.remote.assignor=uniform` | 57, 56, 58 | 108, 110, 102 | 69, 69, 74 |
| `--broker-set fetch.max.pacing.ms=0` (Fetch and Produce) | 31, 30, 31 | 111, 80, 82 | 86, 83, 85 |

The network tick, direct writes, shared acknowledgement writes and zero-copy replication have only the single screening runs.
Letting records carry the high watermark on busy partitions was not measured.

### Wrong guesses

- *The requests are given.* The largest gain was in the group coordinator. Kafka's assignor gives a consumer's four
  partitions to 2.4 brokers on average, so each broker served 800 consumers; with all four on one broker it serves 333.
- *Sleeping between polls gains nothing* ([server-runtime.md](server-runtime.md)). That test had a saturated thread, which
  never sleeps. At half load the tick cuts wake-ups from 2,900 to 400 a second, and the state thread's from 2,400 to 1,400.
- *Shorter ticks lower latency.* They lower commit latency from 12 to 6 ms, but pacing counts from a record's arrival and
  hides that, while twice the commits cost 5 µs a message.
- *Hash collisions of partition IDs.* The profile showed `HashMap$TreeNode`, but the profiler had been attached after
  compilation and attributed inlined code wrongly. A better hash changed nothing and was dropped.
- *A prefetch pass would overlap the follower's cache misses.* It took the follower's share of the state thread from 14.5 to
  13.5%, 0.3 µs a message: mispredicted branches end the overlap. Dropped.
- *G1's write barrier is a main cost.* With the serial collector the threads used the same time, and pauses were longer.
- *A finished response is garbage.* A new deadline queue kept its lists after running them. Removed map nodes in the old
  generation still linked to them, so every collection promoted 7 MB of dead responses, and G1 marked every 4 s. A heap dump
  with unreachable objects showed it. Clearing the list brought promotion to 0.7 MB.
- *Stock clients need a throughput collector.* They did while they made twice the Fetch requests. Now ZGC fits, and the
  100 ms pauses of the one JVM that holds all 1,149 clients no longer set the p99.
- *ZGC's heap may grow.* The screening fixed it at 20 GB, but the first default let it grow to 31. Of the next six plaintext stock
  runs, five had windows of 1 to 4 s, and those that report it a send delay above 0.4 s; one had 71 ms at 56 µs. Two TLS runs had 2.3 and 22 s.
  Five runs with a fixed heap had a send delay under 5 ms. Touching new memory is the presumed cause; no log of a bad run exists.
  One screening run with the sockets on the state thread is not among the six, and did not stall.
- *Several clusters can share the benchmark machine.* With two at 33,333 msg/s or three at 16,667, all eight runs had a p99 of 11 to
  21 s while their brokers were partly idle. The disk is the suspect. They were meant to compare a niced C2 compiler and a shorter
  checkpoint interval on one core, which therefore remain unmeasured.
- *A soak can share its clients' cores with builds.* The consumers fell up to 79 s behind and had 33 gaps, presumably from the 60 s
  retention; the gaps were not compared with the log start offsets. Single
  Fetch requests took 30 s meanwhile. The backlog retry in `FetchHandler` is not first in, first out, and is not excluded as a cause.

Replication now encodes from a view of the tail cache into a reused buffer. That removed a third of the allocation: young
collections went from every 0.40 s to every 0.60 s at equal size.

## Third pass: one core, and twice the rate

Single light runs on a machine whose speed drifted by 40%.

| | p99 by second, ms | CPU per message, µs |
|---|---|---|
| One core | 82 to 174 between checkpoints, 354 to 475 in each one's worst second | 58 (97% of the core) |
| 33,333 msg/s | 87 to 174 | 45 |
| A checkpoint every 176 instead of 272 MiB, spread over 83% instead of 29% of the interval: one core | 473 to 1,188 | 58 |
| The same at 33,333 msg/s | 260 to 549 | 46 |
| The same at 16,667 msg/s | 67 to 189 | 88 |
| 272 MiB, directly afterwards | 64 to 162 | 87 |

The last two rows show that the host had slowed, so the two before them prove no loss, and the pair shows no gain. The change was dropped.
A checkpoint costs about 8 µs per message, and one core has no such slack at this rate.

A profile with stock clients is flat. Of a broker's samples, 43% are on the network thread (half of that is `send`, and a fifth the
wake-up of the client's CPU inside it), 39% on the state thread, whose largest entry is 8% of copying, 9% on segment writers and 3% on the WAL.
Reaching a quarter of Kafka's CPU time would need a fifth less, and no single function has that.

## Final runs at `78e7ddd`

`docs/reference/performance.md` has the tables. Details that it omits:

- The three headline runs had windows of 138, 70, 70; 151, 79, 74; and 132, 67, 69 ms. Every second above 100 ms was among the first eight; the cause was
  not measured. `baseline` ran with its own driver and today's client JVM options. Against it, CPU per message fell by only 5%.
- One core, 33,333 and 2,000 msg/s ran once each. `overload`, `eight-cores`, `nine-brokers` and a rebalance were not repeated after the overload changes.
- The 30-minute run shared its machine with the simulator and a test run. RSS was 850 MiB until retention began to delete files, and 880 to 887 MiB
  after eight minutes. It verified 91,135,217 records at 80 µs each; its windows had a p99 of 63 to 651 ms, with a median of 102.
- `bench compare` on `failover` with light clients stalled for 637 and 729 ms at 2,000 and 8,000 msg/s, and Kafka for 11.0 and 13.4 s. Its report was viewed in Chromium.

## Not tried

Consecutive partitions on the same leader, which would give the classic `range` assignor what `colocated` gives KIP-848
groups. A hand-written codec for replication entries (the derived one is 4% of the state thread, about 1 µs a message) or for
Fetch and Produce. Serializing responses from the tail cache without a heap copy (estimated 2 µs).
