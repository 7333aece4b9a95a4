# Nodes used only the first address of a host name

Row H34, which an independent tester, a model, found by reading.

**Symptom.** A node whose name had a dead first address was never reached.

**Fix.** `SocketConnector` tries each address within one connection attempt, 100 ms apart, and keeps the first socket that connects. REFUSED, which can fail a broker, is reported only once all have failed.

**Options.** Rotating between attempts was the plan. Every second attempt would then wait for a timeout, and the refusal of an unused address would look like the end of a process.

**Cost.** Each silent address adds 100 ms to a connect. While one is silent, a probe of an ended process times out instead of being refused.

**Test.** `TcpPeerNetworkTest.connectsToALaterAddressWhileOneRefusesAndOneIsSilent` replaces the expected failure of `HostResolverTest`, which asserted the rotation.
