# `cluster verify` of 0.3.3 stopped brokers

**Found by** an independent tester, a model.

**Symptom.** Each broker that the command asked for a compacted range exited.

**Cause.** The answer's type did not exist in the version that the command reads, and the codec threw on the state thread.

**Fix.** `CommandVersions` answers with a `Failure` that names the release, for any type that is newer than the client.

**Test.** `OperatorVersionTest.earlierCommandGetsAFailureForACompactedRange`.

**Cost.** None.
