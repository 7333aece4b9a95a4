# TLS records sent one byte at a time ended a broker

Row F1. An independent tester (a model) found it.

**Symptom.** About 130 KB without credentials exhausted the direct memory, on the client port and the peer port.

**Cause.** With BoringSSL, Netty's `SslHandler` keeps the whole read buffer, at least 16 KiB, of every read of an incomplete record. No
limit counted it.

**Fix.** `TlsInputMeter` merges the input into a buffer of at most twice its bytes. That counts towards `client.max.buffered.bytes`, and a
peer may hold 64 KiB before its handshake. Merging alone would not bound input that arrives while a handshake task waits.

**Tests.** `TlsInputMeterTest`, `SecurePortsTest.survivesTlsRecordsThatArriveOneByteAtATime`.

**Cost.** One more copy of each read that continues a record; not measured.
