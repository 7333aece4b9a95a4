# A broker as shards in one process

## Problem

With one state thread, a six-core broker used 2.2 to 2.9 cores and one disk. At 120,000 messages a second its p99 was 371 ms.

## Design

A shard is the whole data path on its own `NodeRuntime`. Shard 0 calls `ControllerClient` directly, so one shard crosses no new thread.
docs/operating/shards.md describes the result, and shard-routing.md the client side. These decisions differ from the first plan:

| Plan | Built | Why |
|---|---|---|
| Several stores on one loop first, threads later | A loop for each shard at once | The intermediate form needs the same asynchronous channel, and hides races from the simulator |
| A move deletes the old log durably before the new shard starts | The new shard waits only for stable metadata, and both stores can hold a log | The old store can be offline. A broker that was down can also miss several moves |
| Stop every log that is in another store than the metadata names | Stop it only for an ISR member whose named store has no log | The controller moves only non-members, so this separates a move from wrong routing without a new record |
| A flag for each lost store in `metadata/` | The lost shard's partitions are flagged, once the image is stable | No change of that file's format. The cost is a wait at a registration with a lost disk |
| Stores of one file system count each other's pending writes | Each store sees an equal share of the free space | No shared state, and no change in `storage`. One store cannot use more than its share for a quarantine or a compaction |
| Shard 0 distributes the median clock | Each shard has its own | A shard that leads has sessions, and so readings. Retention uses the controllers' time |
| Shard 0 distributes the throttle's credit | The shards that asked in the last 500 ms divide the rate | One concurrent map instead of a protocol |
| Call links to each shard | Calls arrive on shard 0, which passes them on | Links and relays stay per broker. A marker costs one more crossing; not measured |
| Stamp proposals on the shard | Done, but the barrier already excludes stale ones | The reply to "end your roles" follows the shard's proposals in one FIFO. The mutation therefore breaks the barrier |

Netty's io_uring channels lose events after `deregister` and `register` on another loop: a test of 100 moved connections hung. Several shards refuse that transport.

The mutation for wrong routing first stopped the controller, whose own invariant forbids a member's move. It now disables that check too. With both disabled,
the brokers keep their logs; with either half of `ShardGuard` disabled as well, the scenario fails.

## Memory

The caches are allocated outside the JVM's limits as they fill, so too many shards started, and the kernel would have killed the broker later.
`MemoryLimit` refuses what cannot fit even with the initial heap: that heap, 128 MiB, and each cache with 32 MiB. For one shard that is 960 MiB, against a
measured RSS of 994. Requiring the heap's limit instead would refuse brokers that run well in 2 GiB. The check precedes the creation of the directories, or `auto` would
keep a refused count. The limit comes from the JVM, which reads the control group; no test sets a real one.

## A disk that fails in each recovery

Such a disk passed the test write, so the broker exited at each start.

| Option | Verdict |
|---|---|
| Catch the error, and continue without that store | Leaves the threads of a half-opened store, and misses the first syncs after the recovery |
| Record the failure in shard 0's directory, and start without the shard | One transient error would leave a healthy shard offline |
| The same, from the second failure in a row (`ShardFailures`) | Built. It costs two restarts, and covers every I/O error that ends the process |

## Measurements

`dovecote`, light clients, 32 AMD EPYC cores, three brokers on six cores each or 18 on one each, tmpfs. Every run verified every record. *Wait* is the time for
which the machine's CPUs waited for the host's during the run, in seconds.

Series 1 had 30 s of warm-up, 12 s measured, and a retention of 8 s:

| Brokers | Messages/s per six cores | p99, ms | µs per message | Wait |
|---|---|---|---|---|
| Six shards, `-Xms1920m -Xmn576m` | 120,000 | 140 | 40.7 | 62 |
| The same | 200,000; 194,000 served | 3,326 | 29.9 | 19 |
| Six shards, default young generation | 120,000 | 75 | 35.8 | 9 |
| One shard, three network threads | 120,000 | 371 | 24.4 | 3 |
| Six processes | 120,000 | 216 | 46.2 | 2 |
| Six shards, larger heap, six times the partitions and clients | 100,000 | 401 | 57.5 | 3 |

Series 2 had 45 s, 15 s and no retention:

| Brokers | Messages/s per six cores | p99, ms | µs per message | Wait |
|---|---|---|---|---|
| Six shards | 200,000; 140,000 served | 22,413 | 33.1 | 20 |
| Six shards, with a profiler | 170,000 | 94 | 27.9 | 9 |
| Six processes | 200,000 | 8,192 | 28.5 | 30 |
| Six shards, six times the partitions and clients | 100,000 | 315 | 50.5 | 22 |

Series 3 had 40 s, 15 s and fresh seeds, and touched the machine's memory first. Its host was contended:

| Brokers | Messages/s per six cores | p99, ms | µs per message | Wait |
|---|---|---|---|---|
| Six shards | 170,000 | 750, 251, 159 | 23.3, 29.1, 28.4 | 671, 294, 286 |
| Six processes, alternating with those | 170,000 | 606, 1,868, 1,737 | 31.7, 31.6, 31.6 | 293, 154, 119 |
| Six shards | 200,000 | 185 | 26.2 | 94 |
| One shard | 100,000 | 161 | 21.9 | 39 |

- Six shards cost 8 to 26% less CPU than six processes in the alternating runs, and had the lower p99 in two of three. Both had the same total of partitions and
  about the same clients, so each of 18 brokers has a connection from every producer.
- 200,000 was served once, with 5.2 of 6 cores, but not within 100 ms. The clients used 12.8 of their 14 cores.
- The collapse in series 2 is unexplained. It was the machine's first run, the brokers spent 22 of 33 µs in the kernel, and the clients sent 6 s late. First
  touches of the virtual machine's memory are a guess.
- Scaling the young generation with the shards was a wrong guess: the one run with it was slower, though on a busier host. Only the limits scale now.
- A retention of 8 s was a mistake too. In a profile with two shards, expiry, sealing and new log directories took over 6% of the CPU.

## One shard before and after

`bench/run-target double-rate` at 10,000 messages a second per broker, on tmpfs, alternating between 3abed5c7 and bec948d0. Other work loaded the same cores, and the
p99 was 350 to 690 ms in both. A message cost 42.7, 46.1 and 45.1 µs before, and 45.5, 41.4 and 45.0 after. The range also contains other changes, and these runs
cannot show a difference below about 10%.

## Profile

At 170,000, of the CPU time of all three brokers:

| Threads | Share | Largest parts |
|---|---|---|
| Six state threads | 68%, each 11.1 to 11.5 | Client socket writes 10.3 and reads 4.3; polling and peer reads 4.4; copies from and to the cache 6.4 |
| Segment writers | 21% | `fallocate` 4.8 and writes 4.3, which on tmpfs allocate and copy pages; copies from the cache 3.7 |
| WAL | 5% | Writes 2.4, checksums 1.9 |
| Compiler, collector | 5% | |

The shards are balanced, and mailboxes with their copies and forwarded fetches take about 5%. About 11% is the kernel's work for tmpfs, most of which a disk's
DMA would do. No part that belongs to sharding is large enough to close the gap, so nothing was optimized.

## The default

`auto` stays one shard for each directory. Shards cost 480 MiB each, and at 120,000 about half as much CPU again as one shard. They were measured on one machine size,
on tmpfs only, and never at a low rate.

Two cores per broker gave the same picture at ff7cd28e, with light clients on tmpfs and one run each. The main job's two ran at the same time, on the halves of one machine.

| Shards | Highest rate within 100 ms, msg/s | Main job: p99, ms | CPU per message, µs | RSS, MiB |
|---|---|---|---|---|
| 1 | 420,000 | 53 | 77.7 | 1,002 |
| 2 | 510,000 | 59 | 87.3 | 1,502 |

So a default by cores would cost every broker below saturation. An upgraded broker would also get shards that stay empty until a rebalance, and each move there
leaves its partition with one copy less.
