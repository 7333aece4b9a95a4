# Which exceptions stop a broker

**Problem.** Any exception on any thread ended the process. Two of the four inputs that stopped all brokers of 0.4.0 threw in code that only reads.
The next replica then got the same request, or ran the same job on the same records.

**Decision.** `FailureGuard` has two rules. A background job that only reads, or writes files that no checkpoint names, always fails alone.
A request on the state thread fails alone unless its exception has unwound a frame of storage, replication, the controller client or the append path.

| Option for the state thread | Why not |
|---|---|
| A list of APIs that only read | Their handlers are not isolated. A Fetch that completes releases memory, which starts another connection's Produce inside the call |
| A type for broken invariants, and everything else is contained | A `NullPointerException` in the middle of an append is no such type, and leaves the log half changed |
| Wrapping each entry into storage and replication | Hundreds of methods, on the path of every record |

Reading the stack trace costs nothing until an exception occurs, and errs towards stopping: a read that throws inside storage stops the broker too, and so does an
exception without a trace. The broker's JVM options already keep traces.

**The simulator stays as strict.** A simulated loop rethrows each contained exception, unless the test has declared that it expects one.

**What remains.**

- A continuation after a controller's reply knows no connection. Its request stays unanswered until the client gives up.
- An exception in an append, in the loading of producer state, or in a commit's notification of waiting consumers still stops the broker.
- An `Error`, such as a lack of heap, always does.

**Property test.** `BatchPropertyTest` sends batches in 13 framings, with timestamps down to `Long.MIN_VALUE`, through validation, replication, Fetch, lookups by time,
retries, the remainders of retried and of partly deleted batches, two compactions, checksums and expiry. It does not reach the bucket or a quarantine.
