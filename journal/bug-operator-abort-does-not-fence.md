# `transaction abort` did not fence a Java 4.x producer

**Found by** an independent tester, a model. The same instance aborted, got the next epoch, and committed further transactions.

**Cause.** An operator's abort left the same handover as a timeout's, from which a producer of protocol version 2 may recover.

**Fix.** It leaves none. **Cost.** The application must create a new producer, as the manual says.

**Test.** `TransactionCoordinatorTest.operatorAbortFencesProducerOfVersion2`.
