# The baseline

Tag `baseline` is commit `c956061a8b0ce6240c7fa0e220b06e78f1056e3f`, the first one that does the main job on separate
processes while a broker is killed. Later versions are measured against it; see [performance](../docs/reference/performance.md)
for the machine and the method.

All runs: `dovecote`, three controllers, three brokers on two cores each, fsync on, no violation. Stock clients at the
full rate need other JVM options than this commit's defaults ([why](benchmark-driver.md#the-clients-collector)):

```sh
EPOCHLOG_JVM_OPTIONS='-XX:-UseShenandoahGC -XX:+UseParallelGC -Xms12g -Xmn8g' \
  bin/epochlog bench --workload bench/workloads/failover.properties --broker-cpus 0-1:2-3:4-5
```

## Killing and restarting a broker

One run each. The stock run at 16,667 also raised the priority of the clients' compiler threads.

| msg/s per broker | 4,000, stock | 16,667, stock | 16,667, light |
|---|---|---|---|
| Seed | 134515 | 235764 | 272095 |
| Records verified | 479,602 | 2,752,474 | 2,749,403 |
| p99 of the two windows before the kill | not measured | 272 and 332 ms | 206 and 225 ms |
| Broker CPU per message, faults included | 246 µs | 78 µs | 74 µs |
| Peak RSS of a broker | 649 MiB | 758 MiB | 688 MiB |
| Longest stall after `kill -9` | 2.3 s | **5.6 s** | 1.2 s |
| Longest stall after the restart | 1.1 s | 1.8 s | 2.0 s |
| Restart until ready | 2.5 s | 3.4 s | 2.4 s |
| Restart until every ISR is complete | 7.0 s | 11.6 s | 11.6 s |

The limit of 5 s holds at 4,000 msg/s per broker. Stock clients miss it at the full rate.

## Without faults

With classic consumers at 16,667 msg/s per broker: p50 115 ms, p99 266 ms, 75 µs per message, RSS 624 MiB. The state
thread, which also served the sockets, was saturated at 0.90 cores while the second core was mostly idle. Half of
the broker's 1.24 cores was system time.

At 2,000 msg/s per broker, p99 was 24 to 26 ms in a quiet window and 62 to 96 ms in the window in which RSS grew from
430 to 560 MiB. At 4,000 the two windows had 198 and 60 ms.
