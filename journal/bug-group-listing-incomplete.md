# ListGroups succeeded with groups missing

- **Found:** An independent tester (a model), during a rolling restart.
- **Cause:** Each broker listed the partitions that it led, so none reported a partition without a leader or between two.
- **Fix:** A partition without a live leader gives COORDINATOR_NOT_AVAILABLE. The previous leader lists a moved partition's groups for 2 s more; an error would not help, since clients repeat only the failed broker's request.
- **Open:** the protocol has no snapshot across brokers, so answers that are more than 2 s apart can still miss a move (`KnownGroupIssuesTest`). A broker cannot tell a late retry from a new listing. After the fix, the tester's script saw 1 incomplete listing in 4,522, against 3 to 21 before; that one was not traced.
- **Test:** `MembershipTest.refusesListingWhileOffsetsPartitionHasNoCoordinator`, `CoordinatorDisruptionTest.listsGroupsOfMovedPartitionBriefly`.
- **Cost:** No listing while an offsets partition is offline. Clients that do not merge listings can see a group twice.
