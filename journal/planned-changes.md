# Metadata refreshes and planned changes

On 90 brokers one kill sent 24 GB of Metadata, and 445 leaderships returned in 36 rounds, each of which made producers refresh.
`/health/ready` answered 200 before any replica was in sync.

## Refreshes per client

```sh
python experiments/metadata-refreshes/measure.py DISTRIBUTION DATA_DIRECTORY BASE_PORT
```

Nine brokers, topics of 144 partitions, Java 4.4.0 and librdkafka 2.14.1 with default settings. Two runs each on a shared machine; in
the second its load average was 175, and the Java clients were still starting. Consumers are averaged over all, affected or not.

| Event | | Java producer | Java consumer | librdkafka producer | librdkafka consumer |
|---|---|---|---|---|---|
| SIGTERM | before | 2.2, 2.2 | 0.6, 0.7 | 2.0, 2.2 | 1.9, 2.0 |
| | after | 2.2, 2.8 | 0.6, 0.5 | 1.8, 2.0 | 1.9, 1.9 |
| Leadership returns | before | 2.0, 2.8 | 0, 0 | 1.2, 1.0 | 0.1, 0.1 |
| | after | **1.2, 1.5** | 0, 0 | 0.5, 1.0 | 0, 0.1 |
| `kill -9` | before | 1.5, 1.8 | 0.6, 0.8 | 2.5, 3.0 | 1.1, 1.2 |
| | after | 1.2, 1.5 | 0.6, 0.7 | 3.0, 2.8 | 1.3, 0.9 |

Only the return improved clearly. SIGTERM is two events to a client: its leaders move, and then its connection closes.

## Options

- **Hold Metadata on every broker.** The active controller announces a closed control connection to all brokers. Asking the
  controller for each request would add a round trip to all of them. Announcing only the verdict would come after the clients' requests.
- **Hold Metadata for a whole drain.** Not built: a held response blocks the Produce responses behind it.
- **Rounds that end between topics.** A producer of one topic then sees one round. On three brokers with 444 leaderships, a drain took 6 rounds
  and 330 ms, and a round of 111 took 20 to 60 ms. We had expected large rounds to be slow.
- **A leaderless partition without an error code, for all clients.** Wrong: sarama and franz-go choose writable partitions by that code.
  librdkafka looks only at the leader, and asks once a second either way. Only Java from 4.0, whose source we read, got it. That was [wrong too](bug-java-consumer-stalls-without-leader.md).
- **Readiness that follows the ISR at all times.** An overload would remove every broker from a load balancer, so it stays true once reached.
- **The AOT cache** was not tried. It needs a training run for each JDK build, which the archive cannot contain.

## Stalls

Idle virtual machines of 8 cores, one core per broker, every record verified. Each machine ran rows 1 and 2, or rows 3 and 4, in alternating order.

```sh
schedule=(--set warmup_s=30 --set duration_s=28 --set 'faults=2:stop:0;5:restart:0')
bench/run-target one-core "${schedule[@]}" --set rate_per_broker=3000 --set producer_count=12 --set groups=1 --set consumer_count=36
bench/run-target one-core "${schedule[@]}" --clients light --stock-clients 1
```

| Longest stall, ms | Stock, 3,000: SIGTERM | Restart and return | Light, 16,667: SIGTERM | Restart and return |
|---|---|---|---|---|
| 1. The earlier small rounds | 145, 116, 259 | 109, 121, 71 | 760, 729, 875 | 1,389, 432, 348 |
| 2. Few rounds, warm-up | 167, 184, 208 | 199, 100, 227 | 998, 846, 1,184 | 491, 645, 1,137 |
| 3. Few rounds, one successor per block | 157, 210, 260 | 146, 122, 184 | 1,212, 1,761, 1,232 | 507, 694, 803 |
| 4. Few rounds and both | 119, 570, 114 | 103, 289, 105 | 1,041, 1,211, 875 | 1,065, 480, 458 |

The product has few rounds and neither addition, and was not run in that combination. The warm-up starts after the restart, so row 2 is its SIGTERM.

- **The target of 300 ms is missed at the full rate,** where two cores carry the load of three and stalls of 100 to 380 ms occur without a fault.
  Where the rest goes is not known.
- Few rounds lengthened the SIGTERM stall at the full rate by 120 to 310 ms, and shortened that of the following second by about 300 ms.
- **The warm-up gained nothing measurable,** and is in `experiments/planned-changes`. In 4.5 s it committed only 2,500 simulated records. The
  broker's warm-up is therefore its real traffic: `JoinGate` for replication, and a small first round for requests.
- The wait for a saturated receiver was not measured alone.
