# Pacing Fetch responses

This describes 0.1.0. [The data path](data-path.md) has what replaced it.

## Problem

On the Dovecote workload each record is delivered to three groups, and a consumer has one or two partitions. Answering at
once costs about one request and response per delivery, at 11 to 23 µs of socket calls each. That is 50,000 responses a
second, more than the broker's whole CPU budget.

## Options

Measured with the harness of `FetchPacingTest`: the production storage, replication and handlers in virtual time, 444
partitions, 999 consumers, Poisson arrivals, uniform keys, one seed. These are counts and simulated latencies, not CPU time.

| Maximum interval | Messages/s | Responses per delivery | p99, produce to delivery |
|---|---|---|---|
| 0 | 16,667 | 0.94 | 6.6 ms |
| 10 ms | 16,667 | 0.87 | 14.2 ms |
| 20 ms | 16,667 | 0.70 | 24.2 ms |
| **30 ms** | 16,667 | 0.56 | 34.3 ms |
| 50 ms | 16,667 | 0.42 | 48.2 ms |
| 0 and 30 ms, identical | 2,000 | 1.06 | 6.5 ms |

A consumer gets a record every 20 ms on average, so an interval below that saves almost nothing. 30 ms saves 41% of the
responses and leaves 15 ms of a 50 ms p99 target for real disks and clients. The CPU gain on real sockets is not measured yet.

## Decisions

- **The interval runs from the previous response**, not from the first new record. A record after a quiet period is
  delivered at once, and only consumers that would cost many responses wait.
- **The load signal is the rate of Fetch responses.** The first design used produced batches a second. It was dropped
  before measuring: it ignores the number of consumers, and would pace a single consumer of a hot partition for no gain.
  The response rate falls as the interval grows, so the loop settles. A request counts once more for every 32 partitions.
- **No listeners while pacing.** At the end of the interval most consumers have data, so they never register with a partition.
- **Deadlines share timers**: rounded to 2 ms for pacing and 16 ms for expiry, with one timer per distinct deadline. A
  wheel with a fixed tick would wake an idle broker for nothing.

## Failover

A stock consumer that moves a partition to a broker where it already has a long poll must first validate its position on
the same connection, and then cannot fetch until its next poll returns: up to 500 ms each. So a request other than Fetch
ends the long poll ahead of it, and for 100 ms after a position lookup polls last at most 20 ms. A lookup that arrives
before the new epoch has started waits for it, and a client with a later epoch makes the broker refresh its metadata,
because an error would cost a retry backoff of 100 ms (Java) or 500 ms (librdkafka). The gain of each is not measured separately.

## Later change

The first two decisions above did not hold on real sockets. The interval now runs from the first record's arrival, and
queue delay is a second load signal: see `broker-speed.md`.

## A target rate, and Produce responses

The interval used to be a linear function of the response rate, plus a term that rose while requests queued. With the
`colocated` assignor the rate fell to where the first part gave 11 ms, so the second did all the work and swung between 50 and
72 ms. `ResponsePacer` now steers toward a rate: 8,000 Fetch responses a second, which three groups at 2,000 messages a
second stay below.

Produce responses use a second instance. A delay only helps if the producer sends again meanwhile, and it slows one that
waits for its responses, so each connection earns credit by sending during a delay and loses it otherwise. A single pacer for
both kinds was rejected: many synchronous producers would have delayed a few consumers for no gain.
[broker-speed.md](broker-speed.md) has the measurements.
