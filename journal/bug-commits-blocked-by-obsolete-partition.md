# One obsolete partition blocked a consumer's automatic commits

- **Found:** An independent tester (a model) recreated one of a consumer's topics with fewer partitions, or revoked its Read permission. The other topic's offsets were no longer stored. This was a regression of [the fix for D20](bug-refused-commit-partly-applied.md).
- **Cause:** An absent partition or a denied topic refused the whole commit, and clients repeat that position in every automatic commit.
- **Fix:** That part is undone: both are refused alone, as in Kafka. Unbounded reprocessing is worse than a partial commit that reports its error.
- **Open:** such a commit is partly applied (`KnownGroupIssuesTest.appliesNothingOfCommitThatFailsForAbsentPartition`, `AuthorizationTest.deniesWholeCommitWithOneDeniedTopic`). A request does not say whether it is automatic.
- **Test:** `CommittedOffsetsTest.storesOffsetsBesideThatOfAbsentPartition`, `AuthorizationTest.commitsAllowedTopicBesideDeniedTopic`.
- **Cost:** None in speed or format.
