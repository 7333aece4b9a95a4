# A transaction committed without a refused batch

**Found by** an independent tester, a model. After a topic's recreation, each commit of aiokafka succeeded with 10 of 10 debits and 0 of 10 credits.

**Cause.** The broker refused the batch and relied on the client to abort. The coordinator never learned of the refusal.

**Fix.** A final error is held until the transaction is [rollback-only](rollback-only-transactions.md). The gap after a recreation is [no longer refused](bug-sequence-gap-outlasts-transaction.md).
Reading found a second path: a recreation *inside* a transaction gives `INVALID_TXN_STATE`, which aiokafka also ignores. That transaction is rollback-only too.
The first fix missed two more, found by rereading it: the access check removes a denied batch before the handler sees it, and in protocol version 2 an invalid first batch precedes its transaction. The report now begins that.
An independent tester, a model, found the denied batch too, and a third path: `CORRUPT_MESSAGE` counted as retriable, as in Java, but aiokafka does not retry it. A damaged header identifies no transaction, so that batch now gets a code that all clients retry.
The tester also suspected correctly that an undeletion under another name hid a recreation from the coordinator.

**Cost.** A write at the coordinator per final error. An application that deliberately committed after a failed record is now fenced.

**Tests.** `TransactionRefusalTest`, `AuthorizationTest`. 26 of 60 seeds detect the mutation `REFUSED_BATCH_ALLOWS_COMMIT`.
