# OffsetFetch revealed hidden topics, and flooded the log

- **Found:** An independent tester (a model) (F8, N14).
- **Cause:** A repeated partition was answered once only if its topic existed. A null member ID threw in Kafka's code, and each exception was logged.
- **Fix:** Repetitions are removed before the topic is looked up. The null ID gets UNKNOWN_MEMBER_ID, and unexpected errors are logged once in 10 s.
- **Test:** `CommittedOffsetsTest.answersRepeatedPartitionOnce` and `refusesFetchWithMemberEpochButNoMemberId`.
- **Cost:** None.
