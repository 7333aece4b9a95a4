# A request cannot outlive a default client's timeout

After an outage, TCP retransmits a request whose client has long reported a timeout. librdkafka keeps that connection open, so no
disconnect warns the broker, and a later record or commit is no conflicting change. `LateRequestTest` drops packets for 15 s. Before
this change, the late requests deleted all 2,020 records and a later commit, and restored a short retention.

A late request equals a fresh one, so the broker has to end the connection before the request arrives. It does so after 10 s without an
acknowledgement. A shorter outage ends before the retransmission interval, which doubles, has passed 10 s: about 20 s in all.

| Option | Result |
|---|---|
| Keepalive probes alone: after 5 s, five probes 1 s apart | The kernel sends none while a response is unacknowledged, and retransmits that for 15 minutes |
| Also `TCP_USER_TIMEOUT` of 10 s | A reader that paused for 40 s lost its connection with `ETIMEDOUT`, although its kernel answered (`experiments/connection-expiry/pause-reader`) |
| That timeout only on connections that never fetched, as first planned | Not built. librdkafka and sarama can send administrative requests over a consumer's connections, and a large Metadata response can fill the window of one that never fetched |
| Keepalive probes, and `TCP_INFO` in the existing sweep (chosen) | Covers all connections, and closes one only after two unanswered transmissions. It costs one system call when a connection has sent no request for 10 s, and one a second while its output is pending |

In the test, the setting follows a Fetch whose response stays unacknowledged, and a consumer reads nothing throughout.

## Cost of the probes

`experiments/connection-expiry/measure-probes` holds 15,000 idle connections to one broker on one core, and samples 30 s. Loopback charges the
client's side to that core too. Other work ran on the machine's other cores. The two builds ran alternately.

| | Before | After |
|---|---|---|
| Probes a second | 0, 0, 0 | 2,927, 2,990, 2,984 |
| Interrupts, % of the core | 2.14, 1.57, 1.66 | 3.14, 2.56, 2.68 |
| The broker's threads, % of the core | 2.48, 2.10, 2.16 | 1.99, 2.00, 2.22 |
| Connections lost | 0, 0, 0 | 0, 0, 0 |

The probes cost 1.0% of a core, or 3.4 µs each. A connection with traffic sends none.

An outage of 5 to 10 s now costs a reconnection.

## Not solved

- A proxy acknowledges for the client. A timeout below 20 s ends before the connection. A path can pass probes and drop a larger request.
  `ChangeOrder` and the waits for a disconnect therefore stay, with their expected failures.
- Probes of a closed window back off to two minutes, so an outage during a reader's long pause is noticed late.
- The JDK's sockets have no `TCP_INFO`, so `network.transport=nio` has only the keepalive probes.

## Delays inside the broker

A quota's pause had no bound: with a tiny `request_percentage`, one response named 2,499 s, and a deletion that waited for 70 s was executed.
That quota now pauses for at most 1 s, as in Kafka. Bounding the byte quotas likewise would let five large batches through after each pause.
Instead, a change that follows a pause of over 20 s closes the connection.
