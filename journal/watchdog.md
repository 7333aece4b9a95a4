# A silent broker

A default client waits 30 s to five minutes on a frozen broker, and on a killed one whose only reset was lost.

## Lost resets of a killed broker

| Option | Result |
|---|---|
| The watchdog holds a duplicate of every socket, and ends it with a FIN, which is retransmitted | Not built. The broker's own `close` would no longer close a connection, and epoll keeps reporting a descriptor while any duplicate is open |
| Read `/proc/net/tcp` periodically for the connection list | Not built. It costs CPU on the broker's one core for 4,800 connections, and misses the newest |
| The broker sends each accept and close through the heartbeat pipe. After its death the watchdog connects from the same address pair; the client's challenge ACK makes our kernel send a valid reset | Built. No privilege needed. It does not pass a NAT that has already seen the first reset |

`SilentBrokerTest.repeatsLostResetOfKilledBroker` drops all packets while the broker dies. The client gets its reset; with the watchdog
killed first, it is still waiting after 5 s.

## A frozen broker

The same trick cannot be used while the frozen process still listens, because `bind` fails. So the watchdog sends a FIN first, and resets
the socket once the FIN is acknowledged. The reset matters too: it discards unread requests, which the client has by then retried elsewhere.

**Failure.** The first run stopped the broker when it resumed. Netty turns ENOTCONN, the result of reading a socket after
`connect(AF_UNSPEC)`, into the unchecked `NotYetConnectedException`, and any unchecked exception on a loop ends the process.

## Stalls

`SilentBrokerTest`, three brokers in network namespaces, 300 Java and 200 librdkafka records a second, one run at a load average of 50 to 60:

| Fault | Settings | Java | librdkafka 2.14.1 |
|---|---|---|---|
| Frozen for 7 s | defaults, classic groups | 2.3 s | 1.6 s |
| Cut off for 7 s | `config/clients` | 1.4 s | 2.5 s |

The CLI's admin requests keep a 5 s timeout: a retried CreateTopics would report that its own topic exists.
