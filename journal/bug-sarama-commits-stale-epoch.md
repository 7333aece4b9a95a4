# sarama stored a stale epoch, and a reset kept it

- **Found by:** an independent tester, a model (`sarama-commits-stale-leader-epoch`).
- **Symptom:** sarama read a group across a leader change. The group's next Java consumer was told of a truncation, and repeated 90 records, as on Kafka. Unlike on Kafka, it did so after a reset to the same offset too.
- **Causes:** sarama commits every offset with the epoch that it once fetched. The reset was a regression of [the kept epoch](bug-repeated-commit-drops-epoch.md).
- **Fixes:** The epoch of sarama's OffsetCommit is dropped, unless it precedes the topic's creation, which the check for recreated topics needs. A commit without a member keeps the stored epoch only
  if it can be a Java consumer's: the command line, Kafka's tools and all other libraries remove it, as in 0.4.0.
- **Rejected:** Dropping an epoch only if it equals the stored one. The next commit would differ from the stored -1, and bring the stale epoch back. Keeping epochs only for members would let a Java consumer with `assign()` miss a divergence again.
- **Cost:** An epoch that an application gives to sarama's admin client is dropped too. A Java admin client with its own `client.id` counts as a consumer, so it must pass another offset or an epoch to replace the stored epoch.
- **Tests:** `GroupHandlerTest.passesNoEpochOfSaramaForExistingTopic`, `CommittedEpochsTest.resetToTheSameOffsetRemovesTheEpoch`, `ClientProfileTest`.
