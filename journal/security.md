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

A node's own key does not select the provider between nodes. One renewed certificate would otherwise pass its own check, and be refused by all other nodes.

## Reloading

A node hashes its files every 5 s. File events were rejected: Kubernetes swaps a link two levels above the file, and a certificate that is not yet valid needs a retry without an event.

## Entries per request

A 16 MiB request can list millions of two-byte entries that each take hundreds of bytes of heap. Counting after parsing is
too late, so frames of 16 KiB or more are first parsed by a reader that adds up array lengths, and each entry counts as
256 bytes towards the limit on unanswered requests. Smaller frames skip this, to keep the usual request at one parse.
Their entries are not weighed, so that limit can underestimate the heap of many small requests with empty entries.
