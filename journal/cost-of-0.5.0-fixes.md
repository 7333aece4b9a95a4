# What the fixes of 0.5.0 cost the main job

`bench/run-target one-core --set duration_s=20` with stock Java clients, on 32 AMD EPYC cores. 0.4.0 (`28a120c7`) and `4c87da9b` alternated three times. No fault was injected, and every run verified all 2,129,866 records.

| Build | Broker CPU per message, µs | End-to-end p99, ms | CPU time that the host withheld, s |
|---|---|---|---|
| 0.4.0 | 42.0, 54.0, 56.5 | 864, 198, 148 | 727, 581, 101 |
| With the fixes | 51.1, 54.0, 53.0 | 432, 114, 113 | 763, 17, 8 |

The median CPU time is 53 µs against 54, so no cost shows. The latencies cannot be compared: the host disturbed all three runs of 0.4.0 and one of the others, and a disturbed run batches more, which also lowers its CPU time.
Every run missed the limit of 100 ms. Transactions, compaction and tiering were not timed.

Three later comparisons, each of three alternating runs with the same command, also verified every record:

| Build | Broker CPU per message, µs | End-to-end p99, ms | CPU time that the host withheld, s |
|---|---|---|---|
| 0.4.0 | 55.4, 55.9, 54.7 | 119, 143, 114 | Not recorded |
| `d382861f`, with the overload work | 57.1, 55.9, 56.3 | 132, 136, 128 | Not recorded |
| 0.4.0 | 55.7, 53.3, 51.3 | 145, 105, 96 | 135, 7, 3 |
| `20c1e554`, with the fixes of stalls and access | 55.0, 51.9, 55.4 | 121, 104, 120 | 29, 3, 25 |
| 0.4.0 | 50.8, 54.6, 55.1 | 114, 117, 117 | 46, 87, 16 |
| `db95d519`, with the last changes to brokers | 50.5, 51.3, 56.2 | 96, 101, 149 | 1, 6, 26 |

The last two pairs of medians are 55.0 µs against 53.3, and 51.3 against 54.6; both differences are within the spread. Both figures follow the withheld time.

## With a killed broker

`bench/run-target failover --set duration_s=50`, with two cores per broker; `28a120c7` and `d5778c06` alternated three times. Every run verified all 3,630,276 records.

| Build | Broker CPU per message, µs | Longest stall, s | CPU time that the host withheld, s |
|---|---|---|---|
| 0.4.0 | 63.4, 60.5, 67.2 | 6.3, 3.8, 1.1 | 894, 1,124, 758 |
| With the fixes | 54.8, 58.5, 63.5 | 3.5, 1.7, 1.9 | 1,338, 1,260, 1,008 |

No cost shows, and no gain either: the host disturbed every run, the new build's more, and that lowers the CPU time. At about equal withheld time the figures are 60.5 to 63.4 against 63.5. Every run missed the p99 of 100 ms.
