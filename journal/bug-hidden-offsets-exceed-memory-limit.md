# Deleting consumed topics exceeded the memory limit of offsets

- **Found:** An independent tester, a model, as a lead of `capacity/findings.md`.
- **How it showed:** Deleting the 20 topics of 42,000 groups raised `group_memory_used_percent` from 75 to 266. New groups and all transactional IDs were refused until the purge.
- **Cause:** The hidden offsets and the deletion marker of each pair were charged, and after a load held, their own copies of the group ID, the topic name and the key.
- **Fix:** They share their strings and keys, and each group ID and topic name is charged once. A heap histogram after a load gave about 260 bytes for each pair; the charge is about 272.
- **Result:** The use stays at 75%.
- **Test:** `CoordinatorLoadTest.deletionOfConsumedTopicsLeavesMemoryForTransactions`.
- **Groups with one topic:** Their empty entries stayed for ten minutes beside the hidden offsets, which exceeded the limit. The review now removes them, as a load does, so such a group leaves the listings at once (`CoordinatorLoadTest.deletionOfOnlyTopicOfAllGroupsLeavesMemoryForTransactions`).
- **Open:** If each group of an offsets partition has a topic of its own, the charge for the topics still exceeds the limit (`deletionOfOneTopicForEachGroupLeavesMemoryForTransactions`, expected to fail). Charging that at the commit would lower the limit on groups. A marker of a subscription without offsets is still new memory.
