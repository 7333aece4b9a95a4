# `consume --group --until-end` exited with 0 before the end

**Found by** a model, by reading; then shown on 0.3.2.

**Symptom.** Beside a member that left without a commit, it printed 50 of 100 records and exited with 0.

**Cause.** It checked only its present assignment. It also took a committed offset beyond the log for the end.

**Fix.** `EndCondition` also requires that the group has committed the other partitions to their ends. A position beyond the log
goes on to a fetch, which reports it.

**Regression.** An independent tester (a model) showed that the first fix exited with 1 beside an idle member that had started at the
latest offset, and so had committed nothing. `EndCondition` assumed the log start for a partition without an offset. With the start policy
`latest`, that partition now counts as finished, since the command would start at its end too. With any other policy, such as
`--from-beginning`, the command still waits for a commit. The tests are `EndConditionTest.*WithLatestStartPolicy`.

**Test.** `ClientCommandTest.consumeUntilEndReadsPartitionThatAnotherMemberLeavesUnread`, `EndConditionTest`.

**Cost.** The command exits with 1 if another member with unread records commits nothing within `--timeout`.
