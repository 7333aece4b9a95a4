# The headline figures

## 0.4.0

**Missed:** a p99 of 100 ms in every window on one core, in all three runs, and 45 µs. `docs/reference/performance.md` has the commands.
0.4.0 is `d3599c28`, whose `bench` and stock clients drove every run. 0.3.3 is `60c2d18`. None had an AOT cache, since `--release` cannot use one.
The machine's memory and disk were written once beforehand. These are all runs, in order; none had a violation. The units are those of the table of 0.2.0.

| Round | System | Cores | p50 | p99 | p99 by window | p99.9 | CPU | User CPU | RSS | Steal |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 1 | 96.8 | 256.0 | 270, 237 | 326 | 51.0 | 28.4 | 1,000 | 618 |
| 1 | 0.3.3 | 1 | 58.6 | 195.6 | 165, 220 | 289 | 54.3 | 26.7 | 913 | 477 |
| 1 | `c956061` | 1 | 374.8 | 1,318.9 | 1,327, 1,311 | 1,565 | 55.7 | 33.2 | 718 | 310 |
| 1 | Kafka | 2 | 1,867.8 | 2,359.3 | 2,392, 2,277 | 2,490 | 102.8 | 54.3 | 12,596 | 6 |
| 2 | 0.3.3 | 1 | 67.1 | 165.9 | 173, 161 | 224 | 55.6 | 29.5 | 905 | 145 |
| 2 | 0.4.0 | 1 | 55.0 | 99.8 | 107, 92 | 143 | 53.6 | 26.6 | 998 | 2 |
| 2 | Kafka | 2 | 1,810.4 | 2,277.4 | 2,343, 2,114 | 2,441 | 102.8 | 53.8 | 12,558 | 2 |
| 2 | `c956061` | 1 | 172.0 | 553.0 | 606, 483 | 705 | 58.1 | 29.1 | 653 | 3 |
| 3 | 0.4.0 | 1 | 56.1 | 117.8 | 131, 106 | 188 | 54.1 | 27.6 | 1,001 | 18 |
| 3 | 0.3.3 | 1 | 54.5 | 119.8 | 127, 110 | 185 | 54.9 | 25.9 | 903 | 8 |
| 3 | `c956061` | 1 | 149.5 | 483.3 | 467, 498 | 573 | 58.5 | 28.7 | 671 | 1 |
| 3 | Kafka | 2 | 1,851.4 | 2,752.5 | 2,818, 2,474 | 2,916 | 104.6 | 55.5 | 12,560 | 3 |

The medians favor 0.4.0 over 0.3.3 only because two of the latter's runs were disturbed. On another machine, `ff7cd28e` had 124.9 and 121.9 ms at 55.6 and 54.9 µs
(steal 166 and 169), and 0.3.3 had 116.2 ms at 54.8 µs (steal 14). Kafka with tuned clients was not run again.

No change for speed followed. In a profile at 7,000 messages a second, socket writes took 17%, and the largest method in user space 3.3%.
We suspected the first use of the machine's memory for the last 5 s of `six-cores`, and repeated it with 105 GiB touched. That run had a steal of 547 and collapsed, so it decides nothing.

| `highest-rate` at `ff7cd28e`: p99 in ms when offered | 330,000 | 420,000 | 510,000 | 600,000 | 690,000 |
|---|---|---|---|---|---|
| One shard | | 45 | 1,704 | 4,096 | 7,799 |
| Two shards | | 31 | 88 | 167 | 1,057 |
| Kafka | 29 | 167 | 197 | 253 | |

One shard served only 405,000 to 544,000 there under overload, but 583,000 to 697,000 in `backlog` on the same machine. That difference is unexplained.

## 0.2.0

**Missed:** a p99 of 100 ms in every window on one core, in two of three runs (115 and 107 ms), and 50 ms in every window on two cores, in all three.

### Alternating runs

One virtual machine with 32 AMD EPYC vCPUs that ran nothing else. 0.2.0 is `fb77a964` after `bin/build-jars && bin/create-aot-cache`; its `bench` and
stock Java clients drove every run. 0.1.0 is `38ac481`, and the docs' "first working build" is `c956061`; neither has an AOT cache.
`docs/reference/performance.md` has the commands. These are all runs, in order. Each acknowledged 2,129,866 records and delivered 6,389,598, without a violation.

Latencies are end to end in ms, CPU times in µs per message, and RSS in MiB. Steal is the CPU-seconds that the host withheld during the whole run, from `/proc/stat`.

| Round | System | Cores | p50 | p99 | p99 by window | p99.9 | Maximum | CPU | User CPU | RSS | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.1.0 | 1 | 2,277.4 | 21,626.9 | 22,282.2, 13,434.9 | 23,461.9 | 25,034.8 | 49.6 | 34.5 | 936 | 1,364 |
| 1 | `c956061` | 1 | 1,605.6 | 7,602.2 | 2,768.9, 8,093.7 | 8,847.4 | 10,420.2 | 57.8 | 39.0 | 940 | 883 |
| 1 | Kafka | 2 | 2,867.2 | 3,850.2 | 3,915.8, 3,702.8 | 4,030.5 | 4,259.8 | 97.1 | 46.5 | 12,549 | 24 |
| 1 | 0.2.0 | 1 | 53.5 | 103.9 | 114.7, 90.1 | 143.4 | 214.0 | 51.2 | 22.5 | 994 | 10 |
| 1 | 0.2.0 | 2 | 41.7 | 86.0 | 130.0, 75.8 | 317.4 | 473.1 | 72.7 | 29.2 | 997 | 155 |
| 1 | 0.2.0, KIP-848 | 1 | 52.0 | 86.5 | 89.6, 82.9 | 108.5 | 172.0 | 49.7 | 23.3 | 996 | 5 |
| 2 | 0.1.0 | 1 | 106.0 | 346.1 | 372.7, 313.3 | 460.8 | 577.5 | 59.0 | 30.3 | 840 | 1 |
| 2 | `c956061` | 1 | 213.0 | 716.8 | 770.0, 659.5 | 884.7 | 1,040.4 | 58.3 | 32.9 | 646 | 22 |
| 2 | Kafka | 2 | 1,712.1 | 2,089.0 | 2,113.5, 2,064.4 | 2,179.1 | 2,310.1 | 105.1 | 55.3 | 12,586 | 0 |
| 2 | 0.2.0 | 1 | 53.8 | 100.9 | 107.0, 81.4 | 128.0 | 187.4 | 50.4 | 22.8 | 994 | 9 |
| 2 | 0.2.0 | 2 | 25.5 | 46.6 | 39.9, 50.4 | 66.6 | 120.3 | 83.0 | 29.9 | 993 | 0 |
| 2 | 0.2.0, KIP-848 | 1 | 61.7 | 127.0 | 124.4, 129.5 | 163.8 | 230.4 | 55.0 | 27.3 | 992 | 58 |
| 3 | 0.1.0 | 1 | 122.9 | 419.8 | 466.9, 368.6 | 573.4 | 729.1 | 58.9 | 31.1 | 836 | 14 |
| 3 | `c956061` | 1 | 199.7 | 602.1 | 639.0, 532.5 | 745.5 | 884.7 | 58.1 | 31.4 | 654 | 1 |
| 3 | Kafka | 2 | 1,876.0 | 2,375.7 | 2,244.6, 2,441.2 | 2,523.1 | 2,736.1 | 106.1 | 56.5 | 12,557 | 1 |
| 3 | 0.2.0 | 1 | 49.4 | 82.9 | 84.0, 81.9 | 110.6 | 137.2 | 47.0 | 20.3 | 993 | 0 |
| 3 | 0.2.0 | 2 | 24.8 | 61.7 | 85.5, 47.9 | 217.1 | 481.3 | 84.6 | 32.5 | 996 | 50 |
| 3 | Kafka, tuned clients | 4 | 192.5 | 344.1 | 344.1, 344.1 | 411.6 | 512.0 | 203.6 | 98.3 | 12,608 | 1 |
| 3 | 0.2.0, KIP-848 | 1 | 47.9 | 82.9 | 80.9, 84.0 | 106.5 | 180.2 | 46.5 | 21.5 | 992 | 0 |

The first two runs measure the host more than the code, and the second reached only 42,426 msg/s. The suspected cause is the first use of the
machine's memory, which had not been touched. The fixed order put that cost on the old versions, so compare medians.

### A check of later code

Flood control landed during those runs. `47373596` therefore ran once per target on another machine of the same type,
without the AOT cache, after a step that touches up to 72 GiB of memory. Both runs verified every record.

| Cores | p50 | p99 | p99 by window | p99.9 | Maximum | CPU | User CPU | RSS | Steal |
|---|---|---|---|---|---|---|---|---|---|
| 2 | 25.7 | 52.5 | 56.6, 44.5 | 68.6 | 133.1 | 82.6 | 33.2 | 992 | 1 |
| 1 | 50.9 | 85.5 | 92.2, 76.3 | 114.2 | 152.6 | 48.3 | 21.9 | 989 | 1 |

### The figures that these replace

They did not alternate, and came from different machines. The p99 was 156, 214 and 88 on one core (103 to 379 on a busier host), 55, 61 and 73 on two,
and 553, 557 and 500 for 0.1.0. Kafka had 2,179 on two cores, and 406 on four with tuned clients.

### A killed broker on the final code

One run of `EPOCHLOG_JVM_OPTIONS='-Xms20g -Xmx20g' bench/run-target failover` on 48fd5ec2: stock clients, the full rate, two cores per broker, no AOT cache.
It verified 4,131,374 records. The kill stalled clients for 974 ms, and the p99 recovered after 1.0 s. The restart stalled them for 178 ms. The peak RSS was 1,050 MiB.
