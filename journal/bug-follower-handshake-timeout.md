# A follower with a round trip of 800 ms never connected

Row H35, which an independent tester, a model, found.

**Cause.** The follower's silence timeout of 1.5 s began before the connect, but the first message takes three round trips, and four with TLS.

**Fix.** `PeerListener.handleConnect` reports the TCP connect. From then until the first message, the timeout is four times as long.

**Options.** A longer timeout from the start would delay the reconnection after a partition, because SYN retransmissions back off.

**Limit.** A round trip above 1.5 s needs a higher `replication.stall.timeout.ms`.

Behind a proxy that delayed each direction by 400 ms, a real follower joined the ISR with the fix, and not within 40 s without it.

**Test.** `SlowLinkTest.followerKeepsItsFirstConnectionAfterASlowHandshake`.
