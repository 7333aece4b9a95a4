# Failover at the full rate

Most failover targets had been measured only at low rates, and on one core a kill took 1.3 to 2.0 s. [Another entry](scale-before-0.4.0.md#failovers-of-three-brokers) has the final
figures and the method. The runs below are single ones, on several 8-core virtual machines, with a temporary log line every 50 ms.
The machines differ more than most changes do: one build gave 0.58, 1.3, 2.0 and 2.5 s on four of them. **Few changes have an isolated gain.**

## Where a kill's time goes

| Step, ms after the kill | At the start | Final, slow machine | Final, fast machine |
|---|---|---|---|
| A survivor sees its follower's connection close | 85 | 139 | 128 or less |
| It has applied the elections | 182 | 190 | 128 |
| Its epochs have started | 233 | 276 | 218 |
| They are committed | 326 | 371 | 261 |
| The last producer has an acknowledgement | 1,000 | 1,000 | 500 |
| The last consumer has a record | 1,792 | 1,548 | 579 |

The elections were never the problem. In the next second each survivor takes hundreds of connections, 700 Metadata requests and 1,000 to 2,000
retried batches, in code that it has not run. At the start its state thread got 36 to 55% of the core: of one second, C1 took 190 ms,
the group thread 100, C2 80, and a marking cycle with its pauses 100.

## Changes

| Change | Evidence |
|---|---|
| Peer sockets close first at exit | librdkafka's debug log showed the old leaders in responses 5 and 13 ms after its disconnect. Linux releases descriptors from the highest down: 55 ms for 3,000 sockets. A duplicate with a high number closes first |
| A failed broker stays listed for librdkafka for 5 s | It still refreshed again after up to 1 s, with "broker is internal". Such refreshes fell from 18 to 1 in the first run of each, and its longest latency from about 1 s to 0.4 s |
| AOT cache | Kill, with warmed clients: 1.6, 2.1 and 2.0 s without it, and 1.2 s with it. Return: 1.2 s and 0.3 s. These ran on different machines. Pairs on one machine each: 1.3 to 0.7 s, 2.0 to 1.5 s, and 1.9 to 2.0 s |
| A cold follower stays out of ISRs while it is saturated | `JoinGate` opened after 10 s, when compiler and catch-up still had two thirds of the core. Commits stalled for 1.2 to 2.4 s, and the broker was marked as slow. Then 1.0 s, and no mark |
| Small, paced rounds between busy brokers | An unpaced drain took 0.4 s and stalled 0.7 s; paced, 0.3 and 0.5 s. Without the AOT cache it was still 1.6 s |
| Clients disconnect in steps, after the port closes | 420 Metadata requests per broker within 150 ms stalled consumers for 0.4 s. With the port open, librdkafka reconnected and refreshed twice |
| One successor per block | Adopted for its connection count; not measured alone. The last eight partitions move singly, or the shares differ by four |
| A saturated leader limits catch-up | A follower that returned from a slow disk stalled clients for 2.8 s; then 0.4 to 1.0 s |
| A starved broker that leads nothing disconnects its clients | It refused their queued requests for as long as the fault lasted: 6.7 to 15.7 s in six trials, four of them over 10 s. Then 6.7 to 11.4 s in eight, two of them over 10 s |
| Higher metaspace and code cache thresholds | The next run had no marking cycle in its failover. The trigger was inferred, not logged |

## Failures and wrong guesses

- *Stalls of 1 s without a fault are the brokers'.* The stock shard did not have them: the light clients' heap was growing.
- *An earlier kill shows what a warm JVM achieves:* 0.9 and 1.1 s. But its consumers also keep their connections to the survivors, so it shows more.
- C1 at nice 7 and the group thread at nice 4: 2.3 s, no gain.
- Higher C2 thresholds: 1.6 against 2.1 s on one machine, and 2.0 s on another. The final runs had them; they were then removed for their CPU cost.
- For a starved broker, letting the watchdog count a late check as several intervals: 10.8 and 11.5 s. Disconnecting only while the metadata shows the broker as
  failed: 11.7 and 8.8 s, since it is live again before it has read that.
- Five brokers on an 8-core machine, to measure unaffected partitions: the clients were saturated, with a p99 of 200 to 500 ms before the fault.
- The second of three runs on nine machines left no result files, for an unknown reason.
- Data on tmpfs, to spare the disk: a p99 of 10 s on these machines.
- A warm-up on an in-process cluster was not tried again. It would cost about 10 s of CPU time at every start, also after a power loss.

## What remains

- The longest stalls of a planned change now come with a group coordinator's move. The group thread, C1 and 333 new connections leave the state thread
  a quarter of the core for 0.5 s.
- The batching delay falls while other threads starve the state thread, because it follows that thread's CPU time.
- After a power loss, a third of the consumers wait up to 9 s longer than the producers. Reservations for disk reads are the suspect.
- Partitions without a replica on the failed broker reach a p99 of 340 ms. Responses in order on shared connections are the presumed cause.
- One of three cut-off runs stalled for 12.4 s, on a machine with 29 s of stolen CPU time. False request timeouts on the saturated survivors are the suspect.
- A librdkafka producer refreshes for the disconnect, and again for a failed request in flight. Its source forces both.
