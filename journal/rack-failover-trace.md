# The slowest clients of a rack's failure

With 90 brokers on 32 cores, a rack's failure stalled 10 to 13 s, a coordinator's 3.2 s and a rolling restart 6 s. The targets are 5, 2 and 2 s.
We traced every light client from the kill to its first record, and removed some work. **All three targets are still missed, and we could not show that a stall became shorter.**

```sh
git apply experiments/fleet-profile/trace-clients.patch
FAULTS=4:rack experiments/fleet-profile/run LIBASYNCPROFILER_SO DIR --set duration_s=22
experiments/fleet-profile/report DIR rack 0:8
```

## Where the time goes

One run of 791eaec7, with the trace and the profiler. It stalled 13.6 s, and verified.

| Seconds after the kill, for the 39,970 assigned partitions that lost their leader | Half | 90% | Last |
|---|---|---|---|
| The consumer has seen a connection close | 1.5 | 2.8 | 6.6 |
| It knows the new leader | 4.4 | 7.5 | 12.8 |
| It has sent a Fetch there | 6.7 | 8.2 | 12.9 |

Without a fault, the load takes about 17 of the 32 cores. After the kill all are busy for 8 s:

| CPU seconds of those 8 s | |
|---|---|
| Brokers: state threads | 74, or 15% of each thread's time |
| Of these, Metadata responses: encoding partitions; listing brokers; serializing | 5.0; 2.4; 1.6 |
| Of these, ticks of leaders | 4.1 |
| Network threads | 32 |
| Decoders, and the files of the image and the lineages | 18 |
| Compilers | 9 |
| Other threads of brokers | 14 |
| Clients | 67 |
| Controllers | 5 |
| Other processes in the first 2 s, presumably the exits of the killed brokers, and their watchdogs | 14 |

**Wrong guess:** that the brokers compute one expensive thing. No method has over 4%. About half of the time is the ordinary load, which continues.

## Why the last were last

1. **The clients get the CPU time that the brokers leave.** A client's event loop took up to 4.6 s to notice a refused connection. The kernel gives each node the weight of all client processes together
   ([profile](fleet-profile.md)). The slowest records of the coordinator's failure and of the rolling restart also waited in such loops, or at the new coordinator.
2. **A consumer that has lost all connections tries brokers at random,** and a third of them is dead. Each refusal by its former leader lengthens its backoff, up to 1 s, and it starts no attempt while it
   connects to that leader. The three slowest consumers were of this kind: the machine had idle cores from second 9 on, and they reached a live broker at 10.6, 11.0 and 12.1 s. They then needed 6 to 120 ms.
   No broker can reach such a client, except its coordinator, which cannot send it Metadata.
3. **The controller is a serial stage of 5 to 6 s.** In a second run it declared the 30 brokers down over 2.2 s, four in each log entry. Epoch starts and ISR removals follow in arrival order. Commits of the surviving coordinators
   waited for those beyond the append timeout, and their members got 41,611 `NOT_COORDINATOR` errors. A producer's Metadata request took 6.5 s, presumably behind a waiting Produce request.
4. **A block of four partitions had up to four successors,** because only its leader was common. Each consumer then opened that many connections and fetch sessions.

For 5 s, the saturation would have to end after about 2 s, so that the second cause fits in. That leaves about 30 CPU seconds for the failover, which takes over 100.

## Changes

| Change | By itself | Cost |
|---|---|---|
| A block shares its followers, from 32 partitions per broker on, and adjacent blocks are led from different racks | New connections in the 10 s after the kill: 54,801 before and 21,212 after, one run each, which stalled 13.6 and 8.9 s. With 30 brokers: 19,008 and 15,903 before, 8,345 and 8,133 after | Only new topics. A peer follows up to 35% of a broker's leaderships, where the mean is 17% |
| Metadata responses share the encoded list of brokers, blocks have 256 partitions instead of 32, and the encoder writes to an array | CPU per response with 18 brokers: 326, 268, 303, 281 µs before; 307, 273, 243, 225 after. That is within the spread. The list's share grows with the brokers; we did not measure it with 90 | One partition's change copies 10 KiB |
| The watchdog learns of connections at most every 10 ms | CPU per connection, with the watchdog's: 237, 247, 230, 191 µs before; 196, 169, 161, 146 after | If a broker dies, the reset of a connection of its last 10 ms is not repeated |

`experiments/fleet-profile/time-requests` measures the last two. With four blocks per broker as the threshold, a coordinator could not shed 7 of 24 leaderships, because six blocks do not spread over nine peers.

On a quiet host, one run each of the unchanged `run-target rack` stalled **11.7 s on 28a120c7 and 10.5 s with these changes** and the round's others. Both verified. The difference is within 28a120c7's own range of 9.8 to 13.1 s.
With only the first change, the coordinator's failure stalled 3.2 s.

Other comparisons were disturbed. The host of the full size withheld 2,100 CPU seconds from one pair of runs, in which records took seconds before the fault, and a rack stalled 35 s.
That run did not verify: two deliveries were missing, presumably because we had shortened the drain timeout to 3 s. Its data was not kept. The host withheld 400 from a pair with all changes and the deferral below: 18.3 s for the rack and 3.8 s for the coordinator. With `SCALE_DIVISOR=3` on nine cores of a busy machine, alternating,
the rack stalled 8.4 and 7.9 s before, and 9.0 and 7.7 s after.

## Dropped

| Option | Result |
|---|---|
| Propose the removal of a failed broker from an idle partition only after 5 to 10 s, or at its next append (`experiments/fleet-profile/defer-idle-isr-removals.patch`) | Meant for the third cause. Heartbeats still resumed only at second 5, presumably behind the 13,000 epoch starts. With 30 brokers: 7.2 and 12.6 s, against 9.0 and 7.7 s. With all 40,000 partitions on them and few consumers: 9.5 and 7.6 s, against 6.4 s in the one run that started. It also makes those partitions depend on a controller for longer |
| Close the watchdog's answered probes early | After the kill of a broker with 10,000 connections, its watchdog takes 2.5 CPU seconds and ends after 2.8 to 4.2 s (`experiments/fleet-profile/time-watchdog`). Each `bind` scans the port's sockets. The change gave 1.4 to 3.2 CPU seconds and 1.9 to 5.1 s, and the scan remained 60% |
| Hold Metadata requests until all elections have ended | Not built: 2.2 s exceeds the request timeout of `config/clients` |
| List the ISR in assignment order | Not built: equal bytes would only suit the light clients' cache |
| End the polls of a moved partition's neighbors | Not built: such polls were the slowest only with nine brokers |

Not tried: committing the ISR changes that requests wait for before the epoch starts, a cheaper replay of partition records in the controller, and not encoding all lookups again for each attempt to reach a dead leader.

## Three alternating runs

`run-target rack` on 32 cores; all six runs verified. **The changes did not shorten the stall.**

| Build | Longest stall, s | The host's wait for CPU time in that run, s |
|---|---|---|
| 28a120c7 | 14.2, 11.7, 10.9 | 90, 5, 21 |
| 20a4031a | 11.3, 12.1, 40.6 | 21, 11, 768 |
