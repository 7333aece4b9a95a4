# A partition refused a Java producer after 1,024 transactions without it

**Found by** an independent tester, a model. Streams with `exactly_once_v2` stopped at the next record of a partition that had been quiet for two minutes, also after restarts.

**Cause.** The log takes an epoch over 1,024 from the stored one for a gap, because librdkafka's idempotent epochs wrap. Every transactional gap failed, so the stored epoch never advanced.

**Fix.** The coordinator has verified a transactional batch's epoch. `SequencePolicy` compares a transaction's first batch with sequence 0 at once, and appends it if no stored batch has its epoch and sequences.
Passing the transactional flag into the producer table was rejected, since it changes the path of every batch.

**Cost.** One comparison on a reader thread when such a producer returns.

**Test.** `TransactionRefusalTest.partitionAcceptsProducerAfterManyEpochsWithoutIt`. Seeds are too short for 1,024 transactions.
