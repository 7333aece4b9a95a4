# `cluster top` stalled in an outage, and then showed no groups

**Found by** an independent tester (a model), as a lead.

**Symptom.** With three of seven brokers killed, the first frame took 48 s. Its table of groups was empty, without a reason.

**Cause.** The admin client retried three queries of each sample until their timeouts. Errors of the group listing were dropped.

**Fix.** While a partition is unavailable, each query waits 2 s. The frame says if groups can be missing.

**Test.** `OutageCommandTest.topDoesNotWaitForUnavailablePartitions` and `TopFrameTest.statesThatGroupsCanBeMissing`.

**Cost.** During an outage, a value that takes over 2 s is shown as unknown.
