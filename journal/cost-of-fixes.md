# What the fixes cost together

The main job at a reduced 12,000 messages a second, with stock Java clients. One broker was killed and restarted. The builds alternated, three
runs each, on a noisy host with 32 AMD EPYC cores. No run had a violation.

```sh
EPOCHLOG_JVM_OPTIONS='-Xms12g -Xmx12g' bench/run-target rate-4000 --set warmup_s=15 --set duration_s=25 --set 'faults=10:kill:0;15:restart:0'
```

| Median | 60f67e3 | 3b83173d |
|---|---|---|
| Broker CPU per message, and its user space | 299 us, 130 us | 300 us, 141 us |
| p99 before the kill | 22 ms | 30 ms |
| Stall at the kill | 667 ms | 738 ms |

One run of each build exceeded the p99 limit of 100 ms.
