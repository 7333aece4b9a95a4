# Slow disks failed brokers and shrank ISRs

**Found by** an independent tester (a model), with modelled disks of 30 MB/s, and then in the [runs at full size](full-size-0.4.0.md).

**Symptom.** Without a fault, brokers were "unable to append for 1.5 s" on disks that were 20% busy, and ISRs changed 7,000 times a minute.
On 24 machines, four events made all 6,739 changes of 90 s: each removes one broker from up to 1,332 ISRs, and adds it again.

## Causes

1. **The checkpoint's queue.** Around both failures on those machines, `/proc/diskstats` shows a device that was slow for 2 to 3 s. In one, writes took 40 ms instead of 1,
   and 60 were in flight on average. Four writers each submit 21 logs at once, and more writers join exactly when the device is slow. Each WAL write and sync waited for all of them.
2. **A backlog in bytes, and timeouts in time.** On the modelled disks, the WAL had 29 to 45 MiB unsynced, and one frame took up to 2.8 s although it advanced all the time.
   Each leader's 8 MiB of credit comes on top of the limit, so 16 leaders can add 128 MiB.
3. **A stall's definition.** It was the age of the frame. By reading, a backlog without an append also counted while its checkpoint advanced.
4. **A short timeout.** A follower that lagged by 1 s left the ISR if it had acknowledged nothing for 0.5 s, although it was heard.
5. **Mass creation,** by reading and in the simulator: a member that learned of a new partition 1 s after its leader was removed.

## Fixes

| Cause | Fix |
|---|---|
| 1 | `QueueDepthLimiter`: while the WAL and the device are slow, four logs at a time on one thread; always at most two writers that sync |
| 2 | `BacklogLimit`: what the disk writes in 300 ms. After a backlog, a follower's leaders share that limit |
| 3 | `WriteProgress`: each 2 MiB restart the clock, and so does each step of a checkpoint. Small operations and retries do not |
| 4 | `SyncTimeout`: 1 s, and up to 3 s after delays of the leader's own disk or of most followers. The timeout for silence is unchanged |
| 5 | 4 s while the new partition is empty |

## Measurements

`experiments/stability/run-saturated`, on four cores of a machine with a load average of 40 to 120, with the C1 compiler and tmpfs. **One run each,** and every record verified.
All use `--set groups=1 --set consumers_per_broker=4 --set producers_per_broker=4`.

| Case | Failures before, after | ISR changes before, after | Other |
|---|---|---|---|
| `BROKER_COUNT=7 DISK_BYTES_PER_SECOND=30000000`, 7,000 msg/s and 100 partitions per broker | 6, 0 | 21,489, 0 | 25,800 and 27,300 msg/s. Fixes 2 to 4 only, and an earlier device model |
| `DISK_EPISODE_OPERATION_MICROS=8000`, 14,000 msg/s | 0, 0 | 7,512, 0 | p99 2.4 and 1.7 s, but **p50 66 and 498 ms** |
| `BROKER_COUNT=7 PEER_RATE=400mbit LOSS_PER_MILLE=20`, 2,800 msg/s, `burst=8:2:2` | 0, 0 | 1,178, 448 | Before the floor of fix 4 was raised from 0.5 s. Most that remain are silences of 1 s |

The fixes were not measured singly. On the 24 machines, a later run with them had no such failure, but still had ISR changes; see below.

## Wrong guesses and earlier attempts

- **Starved CPUs alone.** Three brokers beside one or two busy processes each never stalled for even 300 ms. That run's retention of 10 s was below its consumers' lag, so it did not verify.
- **A slow WAL means a slow device.** On machines that lost over a core to the hypervisor, the first limiter was active most of the time, and checkpoints took up to 6.7 s instead of 3.2.
  It now ends as soon as one small batch is fast. That change was not measured on those machines.
- **The device model missed the WAL** for four runs, because it intercepted only `dlsym`. Their figures are discarded. The limit of two syncing writers, and the floor of 1 s, were chosen during them.
- **A longer timeout for every empty partition** delayed the repair of a cut link by 3 s, which two scenarios detected. Only a member that has never followed gets it.
- Earlier, longer timeouts alone left 25 to 72 shrinks, and a lower backlog limit without smaller credit left up to 45.

## What remains

- A follower that is silent for 1 s still leaves the ISR. Retransmission timeouts cause that on a lossy network, and a longer timeout would delay the detection of a cut link.
- A machine that loses a third of its CPU time, or whose disk is slow in three seconds, is still marked slow. That is 2,664 ISR changes.
- A write that makes no progress for 1.5 s cannot be told from a hung disk.

**Cost.** Commits wait for a slow member instead of removing it, for up to 3 s. While most followers are slow, one with a hung disk leaves after 1.5 s, when the controller fails it, instead of after 1 s.

**Tests.** `SlowDiskTest`, `QueueDepthLimiterTest`, `BackpressureTest` and `LateCreationTest`. The shared credit has no test of its own.
