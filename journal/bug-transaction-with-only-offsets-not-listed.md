# `transaction list` and `transaction abort` missed a transaction with only offsets

**Found by** an independent tester, a model. The group's consumers waited, the list was empty, and the abort was refused.

**Cause.** The command asked only the logs of other topics than `__consumer_offsets`. Pending offsets are in the coordinator's state, and open no transaction in a log.

**Fix.** DescribeProducers and WriteTxnMarkers for an offsets partition use its pending offsets, and the command visits that topic too. Asking the coordinators with ListTransactions, as the finding proposed,
was rejected: it misses pending offsets whose coordinator has lost the transaction. An operator can now commit or abort those.

**Cost.** One request per offsets partition. With ACLs, the command needs Read on `__consumer_offsets`.

**Tests.** `TransactionOffsetHazardsTest.operatorFindsAndAbortsTransactionWithOnlyOffsets`, `LostTransactionDecisionTest.pendingOffsetsStayUntilAnOperatorEndsThem`.
