# Security

## Where authorization runs

Handlers are tuned and added independently, and one forgotten check exposes data.

| Option | Verdict |
|---|---|
| Checks inside each handler, as in Kafka | Rejected: nothing notices a missing check, and Produce and Fetch carry the code even with security off |
| Deny the whole request if any resource is denied | Rejected: one revoked topic would fail a client's other topics |
| One gate in front of the decoders | Chosen |

The gate parses the request a second time on the network thread, removes the denied entries, encodes it again if any
were removed, and adds their errors to the response. Registering an API without a rule throws. With security off there
is no gate. The test builds a request for every version of every advertised API from its schema, so a new API is covered
without a new test.

A trap: Fetch refreshes the metadata when it does not know a topic ID, so an ID that the gate could not resolve would
have been served unchecked. The gate answers unknown IDs itself with a retriable error.

## SCRAM

Kafka's `ScramSaslServer` requires the final nonce to equal the server's. librdkafka 2.0.2, which kcat uses, is known to
put its own nonce in front again. We use Kafka's message and key classes with a suffix comparison; the proof covers the
server's message, and a test replays one.

Kafka's SCRAM parser uses a regular expression that recurses per character, and an error on any thread stops the node.
Tokens are therefore limited to 1 KiB. PLAIN hashes 4,096 times, so it has a thread apart from SCRAM and the state thread.

The first user comes from a password file. Creating users while authentication is off was rejected: anybody could leave
one behind.

## Node identity

A separate authority alone would let a broker's certificate vote in the controller quorum. The CN therefore names the
node ID, and both sides compare it with the handshake.

## TLS provider

Broker CPU in us per message; 2,000 msg/s per broker, 18 stock clients, alternating runs, load average about 50 on 32
cores. docs/operating/security.md has the command.

| | Run 1 | Run 2 | Run 3 | Peak RSS |
|---|---|---|---|---|
| No security | 245 | 229 | 198 | 481 MiB |
| BoringSSL | 276 | 257 | 249 | 497 MiB |
| JDK | 258 | 264 | 234 | 530 MiB |

The guess that BoringSSL is cheaper per message was wrong: the difference is within the noise, and the JDK won two runs.
`experiments/tls/TlsBenchmark.java`, thread CPU of both ends in us, first and fourth round:

| | Handshake | 1 KiB record | 16 KiB record |
|---|---|---|---|
| BoringSSL | 3,144 and 1,293 | 4.5 and 2.7 | 7.0 and 7.6 |
| JDK | 11,798 and 3,568 | 26.4 and 2.9 | 27.3 and 11.2 |

BoringSSL was chosen for the moments that matter to a failover: a restarted broker has cold code and all clients connect
at once.

BoringSSL does not offer P-521, EdDSA or RSASSA-PSS keys for verification, and netty-tcnative 2.0.85 has no call that changes this.

| Option | Verdict |
|---|---|
| The JDK for everything | Accepts what Kafka does, and has no trouble with key updates. Rejected: every cluster would pay the handshakes above |
| The JDK wherever a client certificate is requested | Rejected likewise: the documented set-up requests one |
| The JDK if the authorities or a listener's own certificate have such a key | Chosen. A client's key is unknown until the provider has been selected, so one such key under other authorities still fails |

### The JDK for all clients

That would fix both open issues: such a client key, and the Java consumer's disconnect after 137 GB. The JDK then requests a key update for each record
that it reads until the first answer arrives, and BoringSSL allows 32 in a row. It was built, and compared in three alternating runs on new clusters
(three brokers and the clients on three cores of a busy machine). CPU time of the brokers, in s:

| | BoringSSL | JDK |
|---|---|---|
| First 1,000 connections to one broker (`experiments/tls/measure_connections.py`) | 4.0, 4.5, 4.3 | 13.3, 13.2, 16.2 |
| kcat writes 30,000 records of 10 KB | 9.2, 9.3, 9.3 | 12.5, 12.9, 10.6 |
| kcat reads them, the second time | 0.8, 0.9, 1.0 | 1.7, 1.4, 1.3 |
| Heap per connection, in KB | 4.7 | 7.8 |

Nine more seconds of CPU at each restart cost more than one reconnect in 137 GB, so the default stays, and `client.tls.provider=jdk` selects the other
design for one listener. The ClientHello does not reveal the client's key, so no choice per connection is possible.

The trial found two faults of the JDK's path, which P-521 authorities could already select. It answers each key update, and a client that read no answers
exhausted a heap of 160 MiB. Counting Netty's pending bytes did not prevent that; they now count fourfold. It also allowed TLS 1.2 renegotiation.

The library contains `SSL_CTX_set_verify_algorithm_prefs`, which would admit P-521 and Ed25519 keys, and `SSL_key_update`, with which the broker could change its key before the
JDK asks. Neither has a Java binding or an exported symbol in netty-tcnative 2.0.85 (`javap`, `nm -D`), so the foreign function API cannot call them either. Both fixes need a change of that library.

### Between nodes

A node's own key does not select the provider between nodes. One renewed certificate would otherwise pass its own check, and be refused by all other nodes.

## Open ports

A node refuses to listen beyond loopback without authentication, since whoever reaches a port can delete all data. A warning would go unread, and trusted
networks exist, so `allow.unauthenticated` states that decision in the file.

## Reloading

A node hashes its files every 2 s; at 5 s, a renewal took up to 6 s, against the 5 s that the manual states. File events were rejected: Kubernetes swaps a link two levels above the file, and a certificate that is not yet valid needs a retry without an event.

## Entries per request

A 16 MiB request can list millions of two-byte entries that each take hundreds of bytes of heap. Counting after parsing is
too late, so frames of 16 KiB or more are first parsed by a reader that adds up array lengths, and each entry counts as
256 bytes towards the limit on unanswered requests. Smaller frames skip this, to keep the usual request at one parse.
Their entries are not weighed, so that limit can underestimate the heap of many small requests with empty entries.
