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

## 0.3.3

The same method, with each run in order. The host was much noisier, so these runs show no difference in latency. The median CPU per message is 8% higher, within
the range of 60f67e3. No run had a violation; two of 60f67e3 and one of 0.3.3 exceeded the p99 limit.

| | 60f67e3 | 5882cddb |
|---|---|---|
| Broker CPU per message, us | 309, 221, 261 | 282, 253, 286 |
| Its user space, us | 133, 125, 116 | 128, 119, 129 |
| p99 before the kill, ms | 27, 676, 200 | 42, 212, 42 |
| Stall at the kill, ms | 794, 2,251, 1,579 | 929, 1,298, 772 |
| Time that the virtual CPUs waited for the host, s | 2, 1,046, 418 | 195, 628, 260 |
