# Idle connections failed the liveness probe, or took all file descriptors

Row F6. An independent tester (a model) found it.

**Symptom.** 64 idle connections to `metrics.port` failed every probe. With a limit of 4,096 files, idle peer connections made WAL writes
fail.

**Cause.** The JDK's HTTP server refuses the new connection at its limit. The limit on peer connections ignored the limit on files.

**Fix.** `HttpListener`, on Netty's HTTP codec, closes the oldest waiting connection. Peer connections without a handshake get a quarter of
the descriptors that clients cannot take, at most 2,048.

**Tests.** `MonitoringServerTest.answersProbeBesideIdleConnectionsAndIncompleteRequests`,
`TcpPeerNetworkTest.connectionsWithoutHandshakeTakeAQuarterOfTheReservedDescriptors`.

**Cost.** One more jar, and no HTTP keep-alive.
