# A rebalance succeeded after its moves were cancelled

**Found by** an independent tester (a model).

**Symptom.** After `reassignment cancel`, `cluster rebalance --execute` exited with 0, and its JSON listed assignments that were never reached.

**Cause.** It waited only until no partition was moving.

**Fix.** It then compares each remaining partition with the plan.

**Test.** `RebalanceCancellationTest`.

**Cost.** One more listing of all topics. The command can also fail if a planned topic was recreated meanwhile.
