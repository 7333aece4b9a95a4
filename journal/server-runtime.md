# The server's threads, sockets and JVM options

All figures come from a 32-core virtual machine that was overloaded by other work (load average 15 to 500).
They show what is clearly better and what is not; none is a headline figure.

## One loop for state, peers and clients

A message causes about four client requests, and each costs its system calls and wake-ups. So on up to three
cores the state thread reads and writes all sockets itself. The risk is that clients then delay heartbeats.

| Option | Outcome |
|---|---|
| Netty's stock loop, handling each request inside its read | Rejected on reading its source: an iteration handles every ready socket, and tasks may run for a second |
| Turning reading off per connection while it has work | Rejected: two `epoll_ctl` calls per request |
| Reads only queue requests; connections take turns within a 1 ms budget (`IoLoop`, `ClientSocket`) | Chosen. A peer message or timer waits for a few budgets plus one read per ready socket |

Reading stops only when a connection has 64 KiB queued, so a session's pause normally costs no system call.
`strace -c` on a state thread serving 1,003 Produce requests and their replication showed 1,447 reads, none failing
with EAGAIN, 1,465 writes and 2 `epoll_ctl` calls.
With network threads, tasks cross in one batch per iteration in each direction (`HandOff`). The automatic thread
count, (cores - 2) / 2 and at most 4, is a guess that has not been measured.

## Transport and poll pacing

`experiments/transport/TransportBenchmark.java` has the command. It reports the loop's CPU per unpipelined 1 KB request
and response over 300 loopback connections, alternating the variants every second. Median (range), in µs:

| Offered rate | Poll interval | epoll | io_uring | NIO |
|---|---|---|---|---|
| 10,000/s | none | 33.6 (30.2-36.0) | 36.9 (31.4-40.2) | 34.6 (30.3-40.9) |
| 20,000/s | none | 24.9 (24.3-26.9) | 22.0 (21.1-25.9) | 25.6 (21.8-27.8) |
| 20,000/s | 0.5 ms | 22.7 (21.7-26.7) | 22.5 (20.1-25.8) | 24.3 (21.4-25.7) |
| 20,000/s | 1 ms | 25.0 (22.8-26.7) | 22.1 (15.5-23.1) | 26.1 (23.8-27.0) |
| 50,000/s | none | 20.7 (19.2-22.8) | 23.2 (18.4-25.4) | 21.7 (18.9-25.5) |
| 50,000/s | 0.5 ms | 22.3 (18.1-24.4) | 20.5 (18.7-26.4) | 25.1 (21.5-25.7) |

Neither native transport wins consistently. epoll is the default, because container runtimes often block io_uring.

Wrong guess: that sleeping between polls (`PollPacer`) would remove a third of the cost. At 50,000 requests a second the
loop was saturated and never slept, and at 20,000 the gain is within the noise. The switch stayed off, and it was
removed together with `PollPacer`; `git log -S PollPacer` finds the code and the benchmark that produced the rows above.

## Bounding memory

Pausing readers at a global limit can deadlock, with all memory held by incomplete requests, and lets slow clients
block the others. Instead the connection with the largest product of bytes held and time held is closed. A length
prefix alone allocates nothing.

Two bugs found on the way: a write that failed because its socket was closed reported the session writable again; and
closing at once on disconnect dropped complete requests, which a producer with `acks=0` expects to be handled.

## Garbage collector

G1 on two cores per broker, with the dovecote workload. The runs differ in rate, so only the pattern counts.

| Young generation | Collections | Total pause | Median, longest | Heap | Peak RSS |
|---|---|---|---|---|---|
| Sized by a 10 ms pause goal; 1.75 million messages | 437 | 4.5 s | 10 ms, 32 ms | grew to 492 MiB | 950 MiB |
| Fixed at 128 MiB, 4 MiB regions; 0.5 million messages | 32 | 0.75 s | 20 ms, 60 ms | stayed at 256 MiB | 677 MiB |

Under the pause goal G1 shrank the young generation to 20 MiB without shortening the pauses, promoted requests in flight,
and started concurrent cycles for humongous buffers. The default is a fixed 96 MiB with 4 MiB regions.
Shenandoah and ZGC have not been tried. In these short runs the C2 compiler used 22 to 27 s of CPU per broker, up to as
much as the state thread, so a benchmark on one or two cores needs a long warm-up.

## Smaller decisions

- The Kafka port opens after recovery. A client waits 30 s on a port that accepts but does not answer, and moves on at
  once from one that refuses.
- Log lines pass through a bounded queue that drops when full, so that a blocked standard output cannot stop the state thread.
- `Files.exists` returns false on an I/O error, which would look like an empty disk. `FileDisk.exists` throws.
