# Failed certificate logins were not counted, and were logged every second

Row N14. An independent tester (a model) found it.

**Cause.** The transport treated them as rejected connections.

**Fix.** A failed TLS handshake counts in `kafka_authentication_failures_total`, and is logged at most every 10 s.

**Tests.** `SecurePortsTest.countsUntrustedCertificateAsAuthenticationFailure`.

**Cost.** `client_connections_rejected_total` no longer counts them.
