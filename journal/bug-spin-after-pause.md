# After a pause, a TLS broker leaked connections and spun

Row F16. An independent tester (a model) found it.

**Symptom.** Without any client it counted 300 connections and used 0.8 cores.

**Cause.** The watchdog's `connect(AF_UNSPEC)` on a socket that both sides have closed sets no error, and clears the end of input. Only
EPOLLHUP remains, which a Netty channel ignores.

**Fix.** The watchdog calls `shutdown` after the reset, which restores the end of input.

**Tests.** `SocketCallsTest`, which shows it without a race.

**Cost.** None.
