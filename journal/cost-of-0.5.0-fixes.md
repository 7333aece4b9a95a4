# What the fixes of 0.5.0 cost the main job

`bench/run-target one-core --set duration_s=20` with stock Java clients, on 32 AMD EPYC cores. 0.4.0 (`28a120c7`) and `4c87da9b` alternated three times. No fault was injected, and every run verified all 2,129,866 records.

| Build | Broker CPU per message, µs | End-to-end p99, ms | CPU time that the host withheld, s |
|---|---|---|---|
| 0.4.0 | 42.0, 54.0, 56.5 | 864, 198, 148 | 727, 581, 101 |
| With the fixes | 51.1, 54.0, 53.0 | 432, 114, 113 | 763, 17, 8 |

The median CPU time is 53 µs against 54, so no cost shows. The latencies cannot be compared: the host disturbed all three runs of 0.4.0 and one of the others, and a disturbed run batches more, which also lowers its CPU time.
Every run missed the limit of 100 ms. A run with a killed broker, transactions, compaction and tiering were not timed.
