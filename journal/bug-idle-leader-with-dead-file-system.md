# An idle leader with a dead file system kept its partitions

An independent tester (a model) showed this on real processes (F22). After XFS shut down, consumers got errors until somebody
wrote to that broker.

**Cause.** Only writes counted as a stall.

**Fix.** The directory check reports a stall while both identity files give a media error.

**Test.** `LostFileTest.idleLeaderWhoseFileSystemFailsIsReplaced`.

**Cost.** Two file opens every 500 ms.

**Second test.** Another tester (a model) showed the same with a device that hangs. A read that takes more than 2 s now counts as a
stall too, and the reads that wait for it fail retriably (`ReadRetrierTest`, `DamagedFileTest`).
