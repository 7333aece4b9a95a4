# First members took the offset memory past its limit

**Found by** an independent tester, a model (`joins-exceed-offset-memory-limit`), also on 0.4.0.

**Symptom.** After members joined groups that had only offsets, the use was 136%, and every user's transactions were refused, also after a restart.

**Cause.** A group's first member adds records that count 2,500 bytes for good. The admission checked that only for groups without offsets.

**Fix.** `OffsetMemory.checkFirstMember` refuses it above 95%, within the user's reserve. A limit of 90% was tried first, and broke the tested rule that a group with offsets still gets members where new partitions are refused.

**Test.** `MemoryLimitTest.firstMembersOfGroupsWithOffsetsStayWithinOffsetMemory`.

**Cost.** Above 95%, a group that never had a member gets none. Classic joins that run at once are counted only when their records are written.
