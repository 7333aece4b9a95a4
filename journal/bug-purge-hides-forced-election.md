# A purge could hide a forced election from a transaction's commit

**Found by** an independent tester, a model, by reading; a unit test confirmed it.

**Cause.** A commit is refused if the sum of its partitions' forced epochs has risen. A purged topic leaves that sum, so its earlier forced election could offset a new one of another partition, whose batches were lost.

**Fix.** A commit is also refused if one of its topics is purged and another partition has ever lost records. Storing each partition's epoch would be exact, but changes the record of every transaction.

**Test.** `TransactionCoordinatorTest.purgeOfOneTopicDoesNotHideForcedElectionOfAnother`.
