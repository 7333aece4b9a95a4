# A reassignment could name a partition twice

**Found by** an independent tester (a model); row N12.

**Symptom.** Two targets for one partition were both accepted.

**Cause.** AlterPartitionReassignments and ElectLeaders lacked the check of the other admin requests.

**Fix.** Both refuse that partition.

**Test.** `DuplicateEntriesTest.refusesTwoReassignments` and `refusesTwoElections`.

**Cost.** None.
