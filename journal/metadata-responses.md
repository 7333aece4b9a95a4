# Metadata responses after a failure

A rack's failure stalled the 90-broker fleet for 12 to 21 s, and we blamed the size of Metadata responses. Three changes followed.
Each meets its own goal, but **the fleet's stall did not measurably change**: the targets of 1 s, 5 s and 3 s are missed.

## Shared blocks by reference

Each unsent response was a copy. About 40 filled a third of `client.max.buffered.bytes`, and `MetadataThrottle` fell to 10 MB/s.
Now a socket takes the shared blocks in slices of 64 KiB, they count once per network thread, and that mode is deleted.
One broker of nine, on three shared cores, answered 250 requests for 40,000 partitions. The old build's runs came first.

| Read rate | Copies: last reader, s | By reference |
|---|---|---|
| 500 KB/s | 13.2, 12.9, 13.2 | 6.6, 6.4, 6.4 |
| 160 KB/s | 22.5, and 135 disconnected | 14.9, none |
| Unlimited | 2.4 | 2.4 |

The limit of 200 MB/s remains. A response to which a quota adds a throttle time is still a copy.

## Encoding without message objects

Thread CPU time in ms of the first response after a failure, for 40,000 partitions on 90 brokers, in three alternating runs:

| Failed brokers, compiler | Kafka's codec | `PartitionEncoder` |
|---|---|---|
| 30, C1 only | 253, 260, 253 | 59, 52, 49 |
| 30, default | 253, 224, 233 | 90, 91, 92 |
| 1, C1 only | 151, 167, 175 | 25, 19, 30 |
| 1, default | 262, 211, 213 | 39, 43, 40 |

Once the default compiler has warmed up, the two are equal within the noise. A process's first response takes about 100 ms longer.
Encoding every partition after any broker's change was simpler, but took about 48 ms instead of 25 for one broker with C1.

## Assigned topics only

`fleet-pattern` subscribes by a regular expression. In `ColocatedAssignorTest`, 10,000 members of twelve topics held 1.18 topics each after
joining, and 1.74 after a deployment. With the preference for one topic they hold 1.13 and 1.16, with as many connections as before.

**Wrong assumption:** that the consumers of `fleet` request twelve topics. Its groups are classic, with one topic per member, so a
response already had 0.14 MB. The gain is for applications that name many topics.

## The fleet

`FAULTS='2:broker 27:rack' SETUP_SECONDS=45 bench/fleet/run-local DIR --set duration_s=47 --set max_stall_ms=none` on 32 cores, and
`WORKLOAD=fleet-pattern` with 55 s. These are too few runs for a ratio, and the changes were not measured apart. Every record was verified.

| Build, workload | Broker: stall, s | Rack: stall, s | Rack: Metadata in 10 s, GB |
|---|---|---|---|
| Before, `fleet` | 2.0, 1.4 | 31.1, 14.0; in both, a client process ran out of open files | 2.8, 3.6 |
| After, `fleet` | 1.4, 1.0 | 16.1, 15.6 | 4.8, 4.1 |
| After, `fleet-pattern` | 2.6 | 13.3 | 4.3 |

The machine is saturated throughout. Before the fault, brokers take 13 cores and clients 5. For the first 7 to 9 s, brokers take 17 to 22 cores
in user space and 2 to 3 in the kernel, while the controllers stay busy and Metadata flows at only 0.5 GB/s. Clients meanwhile make
130,000 to 150,000 refused connections. For about 5 s more, they refresh and reconnect. So the first limit is the brokers' user-space work,
about 2.5 s each with C1, and not the transfer of Metadata. We did not profile that at 90 brokers. A profile of nine brokers with 4,000 partitions was flat:
applying deltas took 7%, and encoding and sending Metadata 6%.
