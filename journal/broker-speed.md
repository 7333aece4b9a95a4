# Broker speed: what was tried after the baseline

Workload: dovecote at 16,667 msg/s per broker, two cores each, light clients, unless stated. Rows marked *shared* are
single 15 to 20 s runs on a machine that other builds loaded (load average 30 to 270). They show directions only, and
they are why most changes below have **no isolated, repeated gain figure**. `docs/performance.md` has the repeated runs.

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
two cores: it is the only variant that lowered latency, and it costs a quarter more CPU. **The single indexed log was not
built**, so that trade-off is unmeasured. It would remove the segment writers (4 to 7 µs a message) and the second write
of every byte, which is what loses the large-batch workloads.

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

## Not tried

Holding acknowledgements to share a write (estimated 3 to 4%, at the cost of acknowledgement latency); prefetching passes
over a response's partitions; a hand-written Fetch and Produce codec; warming a restarted broker's request path before
leadership returns, which is the likely cause of the 1 to 2 s stall at that moment.
