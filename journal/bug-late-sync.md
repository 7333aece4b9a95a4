# A late SyncGroup assigned a later generation with the same number

- **Found by:** an independent tester, a model, as an untried lead. A unit test confirmed it; it was not run on real processes.
- **Symptom:** The members got the assignment that the leader had computed for an earlier set of members, so partitions could stay without an owner.
- **Cause:** The [rule for late requests](request-order.md) exempted SyncGroup, because it names its generation. But a generation is stored only with its assignment, so a coordinator that loads the group again repeats the number.
- **Fix:** SyncGroup is refused if its member has joined on another connection since it can have been sent. The start of the leadership does not count: a repeated generation needs a later join, and a new member may use an old connection.
- **Cost:** One lookup for each SyncGroup.
- **Test:** `LateGroupRequestTest.syncDoesNotAssignRepeatedGeneration`. The simulator has no such fault.
