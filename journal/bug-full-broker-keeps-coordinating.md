# A full broker stayed, or became, the coordinator of clients that it refused

Both were found by independent testers, models.

| Symptom | Cause | Fix | Test in `LoadSheddingTest` |
|---|---|---|---|
| A new group or transactional ID was refused until a connection ended | Shedding moved only offsets partitions with members, and kept the largest however small | All move, except the largest if it has 100 members | `fullBrokerKeepsNoOffsetsPartitionWithFewMembersOrNone` |
| After a kill, a group of 1,100 members went to the full, marked broker, and no member could join for 90 s (`busy-group-fails-over-to-full-broker`) | The count of busy partitions outranked the mark, and a broker that has shed them has the best count. The successor also became the first replica | A refusal in the last 15 s ranks last, then the mark, then the count. A refusing broker does not become the first replica | `busyGroupFailsOverToAnotherCoordinatorInsteadOfFullBroker`, `busyGroupReturnsFromFullBrokerThatWasTheBestCandidate` |

**Cost:** More coordinators move, and kafka-python's transactional calls can hang after any such move.

**Open:** The largest offsets partition stays, so the new groups that hash to it are refused. Its members may be what fills the broker. Moving them would then fill a second one, which cannot
shed, since a small cluster has one mark. The report does not say which connections belong to members.
