# `transaction commit` also committed an aborted transaction

**Found by** an independent tester, a model (`transaction-commit-commits-aborted-transaction`). Two forced partitions held different transactions of one producer ID, and the command ended both alike.

**Fix.** It lists first. If the producer is open in several partitions and one of them has ever been forced, it ends nothing, and asks for `--topic` and `--partition`.
Comparing epochs would not do, since protocol 1 keeps the epoch between transactions. Aborting an ongoing transaction in one partition still aborts it everywhere.

**Test.** `TransactionCommandTest`.
