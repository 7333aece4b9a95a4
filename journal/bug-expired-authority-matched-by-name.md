# Clients of an expired authority were served in three layouts of the CA file

**Found by** an independent tester, a model (`expired-authority-still-authenticates`).

**Symptom.** They were served if the file also had a replacement with the same subject and another key, or both a root and its intermediate authority.

**Cause.** The check matched any issuer in the chain by name, and took the one that expires last.

**Fix.** `AuthorityPaths` follows signatures to the topmost trusted certificate, and takes the path whose first expiry is latest. It visits each certificate once, since a client chooses its chain.

**Test.** `TlsFilesTest`. Its renewal used a new key, and so asserted this bug; it now keeps the key.
