# Commands exited with 0 after a failed write

**Found by** an independent tester (a model); row D42.

**Symptom.** `log dump` wrote 386 of 3,000 records to a full file system, and succeeded.

**Cause.** `System.out` swallows write errors.

**Fix.** `Main` checks the stream after every command.

**Test.** `ClientCommandTest.failedWriteToStandardOutputFailsTheCommand`.

**Cost.** A pipe that closes early, as to `head`, now gives exit code 1 too.
