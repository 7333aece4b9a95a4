# Connections outlived their password or certificate

Row X3. A model found it by comparing the manual with the promises.

**Symptom.** After a password change, or a certificate's expiry, an open connection kept its access. No alert preceded an authority's expiry.

**Cause.** Only a user's deletion ended its account, and certificates were checked only in the handshake.

**Fix.** Replacing or removing a credential, a bootstrap password included, ends the account, and its connections close at their next request. That lets a user
receive the response to its own change. Adding a mechanism ends nothing. The sweep of client sockets closes a connection at the first expiry in its chain.
The expiry metric includes the CA files, the log names the file, and a reload notices a key that has become readable by all.

Connections between nodes stay open. A node keeps them through a renewal, so closing them at the old expiry would cause failovers in a correctly operated cluster.

**Tests.** `SaslTest.passwordChangeEndsOnlyEarlierConnections`, `SecurePortsTest.closesConnectionsAndRefusesResumedSessionsAfterCertificateExpires`, `TlsFilesTest`.

**Cost.** An application that still has the old password stops at once, instead of at its next reconnect.

## An expired authority

An independent tester, a model, saw its clients disconnected and then served again (`expired-authority-accepted-after-reconnect`). The JDK ignores the dates of a trusted certificate.
Such a client now has no principal. If the CA file also has a renewed certificate of the same subject, its expiry counts. Nodes still accept each other, since refusing would stop the cluster.

**Tests.** `TlsFilesTest.authorityOfClientExpiresUnlessItIsRenewed`, `trustedIntermediateAuthorityExpires`.
