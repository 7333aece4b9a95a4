# A failed query was reported as no slow broker

**Found by** reading the code.

**Symptom.** `broker list` and `cluster health` showed no slow broker if one request failed.

**Cause.** Every failure was taken for a broker of 0.1.0.

**Fix.** The other brokers are asked, and the command fails if none is reachable.

**Test.** `HealthQueryTest.failedQueryIsNotReportedAsNoSlowBroker`.

**Cost.** Against 0.1.0, one connection per broker.

**Attempts and remainder.** Versioned responses would not remove that request, because brokers of 0.2.0 still need it.
